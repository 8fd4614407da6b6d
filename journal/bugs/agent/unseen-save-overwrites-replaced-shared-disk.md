# A save that the agent cannot find is restored on a replaced shared disk

Known from the code or the design, and reproduced by a model.

**Symptom.** A QEMU with `-incoming defer` loads a save whose shared disk has been replaced since, and overwrites the new image. The script does not cover a read-only disk or a step of a clock.

**Cause.** [The check](../unit/restore-ignores-replaced-unattached-disk.md) needs the age of the save. Without a file, the QEMU looks like the destination of a live migration, and a shared disk has no member to compare it with.

**Why it was open.** Refusing such a QEMU would end the live migration of guests with shared disks. No fix was attempted when the script was written.

**Test.** The script `unseen_save_overwrites_replaced_shared_disk`.

**Since 0.4.0** no save is dated. [Exact evidence](../../decisions/saved-memory.md) has fixed it: the servers record each guest's disks, and a replaced one is refused.
