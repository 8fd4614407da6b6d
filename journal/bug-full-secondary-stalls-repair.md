# Repairs from a full secondary take a second per block (open)

A model tester of the fixes found it. A read of 64 damaged blocks had repaired 29 after 30 s.

**Cause.** A full secondary ends each stream within a millisecond, and a repair polls for the next one every 100 ms.

**Why it stays.** Before repairs waited for a stream, this read gave `EIO` although an intact copy existed, which is worse. No fix was attempted.
A secondary that keeps answering fetches after it has refused a write would end the wait.

**Test.** The script `full_secondary_stalls_repair`, as an expected failure.
