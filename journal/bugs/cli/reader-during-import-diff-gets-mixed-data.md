# A reader that opens during import-diff gets mixed data (open)

A model tester reproduced it.

**Symptom.** A read-only export opens while `image import-diff` updates its image. It reads a mix of two snapshots, and its data then changes without an error.

**Cause.** `updateImage` in `internal/cli/image_diff.go` excludes readers only at its own open.

**Test.** `test/reproductions/testdata/reader_during_import_diff_gets_mixed_data.py`
