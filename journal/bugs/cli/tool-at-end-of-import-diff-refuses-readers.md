# A tool at the end of an `import-diff` made the image refuse its readers

A model tester found it in the fix of [the readers of a partial image](repeated-import-diff-admits-reader-of-partial-image.md). No release has it.

**Symptom.** An NBD tool opened the image just as a successful import closed it. From then on, `image export` was refused as after a failed import.

**Cause.** Only a rename after that close cleared `Image.HasPartialImport`. Any user refuses that rename, and the command ignored its error.

**Fix.** The import's snapshot clears the flag, while the import still holds the image. For a stream without a last snapshot, the command reports a failed rename.

**Cost.** None.

**Test.** The script `tool_at_end_of_import_diff_refuses_readers`. It depends on a race, and failed at its first stream in both runs without the fix.
