# An upgrade with an absent secondary erases its intact copy (open)

Found by a model tester.

**Symptom.** The secondary of a `log` pair of 0.4.0 was away while the log wrapped. The primary was killed and upgraded, and a block that had not changed was corrupt on it.
The resynchronization invalidated the secondary's copy. Release 0.4.0 repairs the block.

**Cause.** The block has only a CRC, and nothing shows that it has not changed since the secondary's last flush.

**Why it is open.** If the block is unreadable and its records are gone, the primary sees exactly what it sees in [the repair that reverted a block](repair-reverts-block-with-crc-trailer.md): a copy with the same CRC. So the secondary saves its copy in `unproven-blocks`.
Two partial fixes were judged, and not built. A surviving header of the block's write would date it, but the cleaner drops those, and an interrupted resynchronization leaves the peer a counter that it has not earned; the secondary would have to record when it last had everything.
A comparison with the damaged bytes would cover only flipped bits.

**Test.** The script `upgrade_with_absent_secondary_erases_intact_copy`, as an expected failure.
