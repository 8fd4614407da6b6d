# An upgrade with an absent secondary erases its intact copy (partly open)

Found by a model tester.

**Symptom.** The secondary of a `log` pair of 0.4.0 was away while the log wrapped. The primary was killed and upgraded, and a block that had not changed was corrupt on it.
The resynchronization invalidated the secondary's copy. Release 0.4.0 repairs the block.

**Cause.** The block has only a CRC, and nothing shows that it has not changed since the secondary's last flush.

**Fix.** The damaged bytes are evidence too. A copy counts if it has the CRC and differs from them in one bit: two versions with one CRC differ in at least 4.

**Cost.** One more read of a corrupt block.

**What stays open.** Larger damage; the secondary then saves its copy in `unproven-blocks`. [The decision](../../decisions/checksums.md#older-blocks) has the proof that no rule can repair it in general.

**Test.** `TestOneFlippedBitIdentifiesACopyWithACRC`, and the script `upgrade_with_absent_secondary_erases_intact_copy`. Its `--two-bits` is an expected failure.
