# An upgrade with an absent secondary erases its intact copy (open)

Found by a model tester.

**Symptom.** The secondary of a `log` pair of 0.4.0 was away while the log wrapped. The primary was killed and upgraded, and a block that had not changed was corrupt on it.
The resynchronization invalidated the secondary's copy. Release 0.4.0 repairs the block.

**Cause.** The block has only a CRC, and nothing shows that it has not changed since the secondary's last flush.

**Test.** The script `upgrade_with_absent_secondary_erases_intact_copy`, as an expected failure.
