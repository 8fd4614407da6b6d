# A resent write replaces a write that follows its comparison (open)

A model tester's checker found it with reconnecting guests of a shared image. Release 0.4.0 has it too.

**Trigger.** An NBD guest reconnects with two overlapping writes unanswered, and resends the first while another host writes any data to those blocks.

**Symptom.** The first write takes effect again, and replaces the other host's saved write with no error.

**Cause.** `resolveRepetition` continues as a new request once `hasOnlyOwnData` has read the guest's own later data. Nothing excludes another writer between that read and the write.

**Test.** The script `resent_write_replaces_write_after_comparison`.
