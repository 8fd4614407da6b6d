# A reader that opens during import-diff gets mixed data

A model tester reproduced it.

**Symptom.** A read-only export opens while `image import-diff` updates its image. It reads a mix of two snapshots, and its data then changes without an error.

**Cause.** `updateImage` in `internal/cli/image_diff.go` excludes readers only at its own open.

**Fix.** From cluster version 8 the servers refuse an import's take beside a reader, and a reader's open while an import holds the image (`internal/metadata/import_exclusion.go`).

**Cost.** After a killed import, readers are refused until the rollback.

**Test.** `TestImportAndReadersExcludeEachOther`, and `test/reproductions/testdata/reader_during_import_diff_gets_mixed_data.py`
