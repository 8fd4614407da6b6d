# Query of stopped source fails migrated disk

A model tester found it in 0.4.0.

**Trigger.** Monitoring queries the block nodes of a stopped source whose qcow2 disk has a persistent bitmap.

**Symptom.** The destination's `cont` fails.

**Cause.** Any read sets `isUnflushed`, so the block job guard makes the destination's write wait for the source's end.

**Fix.** A read that is not of whole sectors does not count, because neither a guest nor a job sends one. The query reads the bitmap directory, whose size is a multiple of 8 bytes.

**Rejected.** Ignoring every read, or exempting the destination's update of the header, would let more jobs take the image.

**What remains.** A directory whose size is a multiple of 512 bytes, which takes several bitmaps or a long name, counts like a backup's read of a stopped source.

**Test.** The script `query_of_stopped_source_fails_migrated_disk`.
