# An agent's upgrade fails a new write that equals an earlier one (open)

Found by a model tester.

**Symptom.** The only guest of a shared image wrote A and then B to a block under an agent of 0.4.0. After the agent's orderly upgrade, a new write of A got `EIO`.
So did a write of different data with the same CRC, as in an update of ext4's superblock.

**Cause.** `resend.Open` drops the overwrites of entries with a CRC, but those entries still match a request. It then counts as a repetition that would replace another host's data.

**Test.** The script `agent_upgrade_fails_repeated_write`, as an expected failure.
