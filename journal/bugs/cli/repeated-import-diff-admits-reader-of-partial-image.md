# A repeated `import-diff` admits readers to a partly applied stream

Found by a model tester.

**Symptom.** An import was killed, and its repetition was refused. `image export` then returned a mix of two snapshots, although readers are refused until the rollback.
A restore of the metadata admits them too, and so does an import that ends by SIGTERM or a truncated stream.

**Cause.** The exclusion is only the import's attachment. `renameToOwnName` ends that before the comparison.

**Fix.** `Image.HasPartialImport` records the take of an import in an image with a snapshot. Its completion, a rollback or the take of another user ends that. Readers are therefore refused after every failed import that has begun to write.

**Test.** The script `repeated_import_diff_admits_reader_of_partial_image`.
