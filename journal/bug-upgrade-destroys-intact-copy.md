# A killed replica of an earlier release is no source of repairs (open)

A model tester of the fixes found it. It is new in 0.3.0~pre3: a killed replica of 0.3.0~pre2 started with the new binary, its peer had a damaged `index` sector, and 64 saved blocks gave `EIO`.

**Cause.** Since [an earlier fix](bug-repair-revives-fenced-hosts-write.md), a replica without a record of its unflushed blocks vouches for none. Earlier releases keep no such record.

**Why it stays.** No fix was attempted. The earlier fix stays because its bug returned wrong bytes with no error. The state could say whether a release keeps the record; if not, only the replayed blocks would count.

**Test.** The script `upgrade_destroys_intact_copy --kill`, as an expected failure.
