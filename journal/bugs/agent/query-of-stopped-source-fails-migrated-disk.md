# Query of stopped source fails migrated disk (open)

A model tester found it in 0.4.0.

**Trigger.** Monitoring queries the block nodes of a stopped source whose qcow2 disk has a persistent bitmap.

**Symptom.** The destination's `cont` fails.

**Cause.** Any read sets `isUnflushed`, so the block job guard makes the destination's write wait for the source's end.

**Test.** The script `query_of_stopped_source_fails_migrated_disk`.
