# A restore admits the readers of a partly applied `import-diff`

A model tester found it by losing the servers during an import.

**Symptom.** The restore needed no flag and named no image. `image export` then returned a mix of two snapshots, with no error.

**Cause.** The take that sets `Image.HasPartialImport` changes no extent, name or size, so its reply does not wait for the archive. The import's overwrites reach the unit up to 10 s before that command does.

**Fix.** That flag is now among the archived attributes of a file. The reply to the import's take, which precedes its first write, therefore waits for the archive.

**Cost.** One more flush of the archive for each import into an image with a snapshot.

**Test.** `TestOnlyTheImportTakesASnapshotOfItsPartialImage`, and the script `restore_admits_reader_of_partial_import`.
