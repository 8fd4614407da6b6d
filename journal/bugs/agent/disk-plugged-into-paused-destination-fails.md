# A disk that was plugged into a paused destination got I/O errors

Found by a model tester of the agent's fixes. A guest with another vhost-user disk had used and unplugged this one before its migration.

**Cause.** [The refusal of new rings](suspend-to-ram-admits-outdated-save.md) asked whether the command line has any vhost-user disk, not whether it has this one.

**Fix.** New rings are admitted if each vhost-user disk on the command line is another writable socket of this agent. A socket that the agent does not recognize could be a link to this one.

**Test.** The script `disk_plugged_into_paused_destination_fails`.

**What remains.** Beside a read-only disk, or one of another program, the disk still fails (`--read-only`, an expected failure). Resume the guest before plugging it in.
