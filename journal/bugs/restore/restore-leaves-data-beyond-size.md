# After a restore, a growing file showed the lost history's appends

Found by a model tester of the operator's tools.

**How it showed.** A file and an image were appended to after a backup. The restore gave them their old sizes. When they grew again, the rest of their last extent had the lost bytes instead of zeros.

**Cause.** The restore made a file's tail stale only if the backup had a write layout or an append there.

**Fix.** It does so for every file that has committed storage beyond its size. The leader zeroes that before the file grows.

**Test.** The script, and `TestRestoreMakesTheTailOfAClosedFileStale`.

**Cost.** One zeroing per such file, at its first growth or write layout there. A later restore of a newer backup sees that zeroing like any write of the restored cluster.
