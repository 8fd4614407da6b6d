# A repeated discard of a shared image keeps its space

Found by a model tester. It came with `replaceOwnData`.

**Symptom.** A guest discarded 128 MiB of a shared image, wrote 64 MiB there, and discarded the same range after a restart of its agent. The range read as zeros, but 64 MiB stayed allocated.

**Cause.** The second discard counts as a repetition, and `writeUnderKey` applies each zeroing request with `WRITE_SAME`, which frees nothing.

**Fix.** `zeroThroughServer` selects the operation for both a repetition and an ordinary request.

**Test.** `test/reproductions/testdata/repeated_discard_of_shared_image_keeps_space.py`.
