# A resent write replaced a later one with an equal CRC

**Found by** a model tester.

**Symptom.** After an agent's crash, a guest's resent write replaced another host's different, saved write.

**Cause.** `hasOnlyOwnData` took an equal CRC-32C as proof that the range held the guest's own later write. The table also matched each resent write to the other's entry.

**Fix.** `Mutation.Checksum` is a [keyed hash](../../decisions/checksums.md). After a crash of 0.4.0, its CRCs prove nothing.

**Test.** `resent_write_replaces_later_write_with_equal_crc.py`.

**Cost.** `Mutation` has a new field. If an agent of 0.4.0 crashes and restarts upgraded, a guest that repeats a write which it has itself overwritten gets `EIO`.
