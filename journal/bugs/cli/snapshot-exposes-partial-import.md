# A snapshot exposes a partly applied `import-diff`

A model tester found it beside the fix of [the readers of a partial image](repeated-import-diff-admits-reader-of-partial-image.md).

**Symptom.** During an import, or after a failed one, `snapshot create --all` succeeded. The snapshot and its clones returned a mix of two states with no error, although the image's own readers were refused.
The nightly script then rolls back to that snapshot, since it is the newest, which also admits the readers of the image.

**Cause.** `checkNewSnapshot` ignores `Image.HasPartialImport`.

**Fix.** A snapshot is refused like a reader, when it is prepared and again when it is committed. Only the import's own passes, which names its writer.

**Cost.** `snapshot create --all` reports such an image as failed, and continues with the others.

**Test.** `TestOnlyTheImportTakesASnapshotOfItsPartialImage`, and the script `snapshot_exposes_partial_import`, also with `--running`.
