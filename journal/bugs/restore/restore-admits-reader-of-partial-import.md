# A restore admits the readers of a partly applied `import-diff` (open)

A model tester found it by losing the servers during an import.

**Symptom.** The restore needed no flag and named no image. `image export` then returned a mix of two snapshots, with no error.

**Cause.** The take that sets `Image.HasPartialImport` changes no extent, name or size, so its reply does not wait for the archive. The import's overwrites reach the unit up to 10 s before that command does.

**Test.** The script `restore_admits_reader_of_partial_import`.
