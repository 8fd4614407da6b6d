# A power loss during a flush made every block unrepairable

A model tester of the fixes found it. It was never released.

**Cause.** [An earlier fix](repair-revives-fenced-hosts-write.md) distrusted every block of a secondary that was one flush ahead of its crashed primary. One lost `index` sector then invalidated 64 old blocks on both.

**Fix.** That rule [applies only to an entry with a checksum](half-completed-flush-misleads-repair.md). The secondary's own record of recent writes decides, block by block.

**Test.** The script `power_loss_in_flush_destroys_intact_copy`.

**Cost.** Once the secondary has made a checkpoint, its record lacks the writes of that unacknowledged flush, so a repair can bring one back, as in 0.3.0~pre2.
That needs the damage to hit such a block, whereas the rule destroyed saved data wherever the damage was.
