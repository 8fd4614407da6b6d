# A snapshot exposes a partly applied `import-diff` (open)

A model tester found it beside the fix of [the readers of a partial image](repeated-import-diff-admits-reader-of-partial-image.md).

**Symptom.** During an import, or after a failed one, `snapshot create --all` succeeded. The snapshot and its clones returned a mix of two states with no error, although the image's own readers were refused.
The nightly script then rolls back to that snapshot, since it is the newest, which also admits the readers of the image.

**Cause.** `checkNewSnapshot` ignores `Image.HasPartialImport`.

**Test.** The script `snapshot_exposes_partial_import`, also with `--running`.
