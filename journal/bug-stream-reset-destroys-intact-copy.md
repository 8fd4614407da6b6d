# A stream reset beside a damaged table destroys intact copies (open)

A model tester of the fixes found it. It needs a damaged `tags` sector on the primary, an unflushed write in the same MiB, and a reset of the stream.

**Cause.** While in sync, the primary tracks changes by region. At the break the whole region counts as changed, so its 255 other blocks are unproven, and the resynchronization invalidates them.

**Why it stays.** No fix was attempted. Accepting a match with the damaged entry's checksum would also accept a stale entry after a lost `index` write. The primary needs the unflushed blocks exactly.

**Test.** The script `stream_reset_destroys_intact_copy`, as an expected failure.
