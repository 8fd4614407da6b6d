# A failed `import-diff` admits an NBD tool (open)

A model tester found it beside the fix of [the readers of a partial image](repeated-import-diff-admits-reader-of-partial-image.md).

**Symptom.** After an import of a truncated stream, `qemu-img convert` of the export `base` returned a mix of two snapshots, with no error. `base//readonly` was refused.

**Cause.** Only a read-only open checks `Image.HasPartialImport`. A tool's open of an image without a holder makes a candidate.

**Test.** The script `failed_import_diff_admits_nbd_tool`.
