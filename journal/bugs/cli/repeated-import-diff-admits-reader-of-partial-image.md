# A repeated `import-diff` admits readers to a partly applied stream (open)

Found by a model tester.

**Symptom.** An import was killed, and its repetition was refused. `image export` then returned a mix of two snapshots, although readers are refused until the rollback.
A restore of the metadata admits them too, and so does an import that ends by SIGTERM or a truncated stream.

**Cause.** The exclusion is only the import's attachment. `renameToOwnName` ends that before the comparison.

**Test.** The script `repeated_import_diff_admits_reader_of_partial_image`.
