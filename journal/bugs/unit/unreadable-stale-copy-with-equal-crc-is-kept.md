# An unreadable, outdated copy with an equal CRC was kept

**Found by** a model tester.

**Symptom.** A block of 0.4.0 was corrupt on the primary, and unreadable for a while on an outdated secondary. The repair then returned the old version.

**Cause.** The secondary kept a copy whose stored CRC equalled the primary's.

**Fix.** The reply to a fetch reports a read error, and an upgraded primary without the peer's history then sends no checksum, so the secondary invalidates its copy. From a secondary of 0.4.0, any empty reply counts as a read error, unless it has read that block before.

**Test.** `unreadable_stale_copy_with_equal_crc_is_kept.py`.

**Cost.** Until the first synchronization after the upgrade, a block that both replicas fail to read is given up on the secondary.
