# A resent write replaces a write that follows its comparison

A model tester's checker found it with reconnecting guests of a shared image. Release 0.4.0 has it too.

**Trigger.** An NBD guest reconnects with two overlapping writes unanswered, and resends the first while another host writes any data to those blocks.

**Symptom.** The first write takes effect again, and replaces the other host's saved write with no error.

**Cause.** `resolveRepetition` continues as a new request once `hasOnlyOwnData` has read the guest's own later data. Nothing excludes another writer between that read and the write.

**Fix.** `replaceOwnData` gets a write layout of the range, compares again, and writes through the server under its key, all in one step. `TestRepetitionOverOwnDataReplacesNoConcurrentWrite` puts the other write before each of its messages.

Deleting `hasOnlyOwnData` was tried, since that would also protect another host's write of [the very bytes of the guest's later one](restart-repeats-shared-write.md#why-the-identical-write-stays-open). All eight uncontended writers of `TestUncontendedNBDWritesToASharedImageSurviveAgentRestarts` then got `EIO`, although none overlaps its writes. So that case stays open.

**Cost.** Such a write takes a layout return, a grant and a second comparison. It fails where no layout is granted.

**Test.** The script `resent_write_replaces_write_after_comparison`.
