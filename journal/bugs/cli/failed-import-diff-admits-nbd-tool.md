# A failed `import-diff` admits an NBD tool

A model tester found it beside the fix of [the readers of a partial image](repeated-import-diff-admits-reader-of-partial-image.md).

**Symptom.** After an import of a truncated stream, `qemu-img convert` of the export `base` returned a mix of two snapshots, with no error. `base//readonly` was refused.

**Cause.** Only a read-only open checks `Image.HasPartialImport`. A tool's open of an image without a holder makes a candidate.

**Fix.** An open with `RequireConsistentReads`, as the agent makes for a tool, checks it too. A tool that is to overwrite such an image needs the rollback first, or `NAME//guest`.

**Test.** The script `failed_import_diff_admits_nbd_tool`.
