# A secondary of 0.4.0 kept an unreadable, outdated copy

**Found by** a model tester.

**Symptom.** As in [that bug](unreadable-stale-copy-with-equal-crc-is-kept.md), but beside a secondary that still ran 0.4.0: the guest read an old version.

**Cause.** That release does not report a read error in its reply.

**Fix.** Any empty reply of it counts as one, unless it has read that block before on the same stream.

**Test.** `unreadable_stale_copy_with_equal_crc_is_kept.py --old-secondary`.

**Cost.** Such a secondary loses the checksum of a block that neither replica can read.
