# A new write with an equal CRC failed after a restart

**Found by** a model tester.

**Symptom.** After an orderly restart of the agent, the next update of an ext4 superblock on a shared image got `EIO`.

**Cause.** The resend table identified an NBD write by its range and CRC-32C, so it took the new version for a repetition of the saved one.

**Fix.** It uses a [keyed hash](../../decisions/checksums.md), whose key follows the slots in its file. An entry from 0.4.0 still matches by its CRC, since it may be the original, so the restart of the upgrade itself can still give that error.

**Test.** `TestOnlyARequestWhoseReplyMayBeUnreadIsARepetition`, `TestTableOfAnEarlierReleaseMatchesAndMarksItsCRCs`, and `agent_restart_fails_new_write_with_equal_crc.py`.

**Cost.** None: the hash is faster.
