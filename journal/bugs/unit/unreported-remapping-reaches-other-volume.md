# Guests used another volume after an unreported remapping of a LUN

Known from the code, as the rest of [an earlier bug](remapped-lun-keeps-its-sessions.md). The model that fixed it first reproduced it with a proxy.

**How it showed.** While the servers were paused, a guest read the other volume's data, and a flushed write was gone once the mapping was corrected.

**Cause.** A host compared the designator only at its login, and the leader once a second.

**Fix.** On a third-party unit, a session withholds each GOOD status until an INQUIRY that was sent after it has returned the unit's designator.
Otherwise the session ends, its unsynced writes are replayed, and the next login waits for the right disk. Hosts and the leader both do this, and it needs no server.
A write only starts an INQUIRY: its flush decides whether it is saved.

**Test.** `TestCommandSucceedsOnlyAfterALaterInquiry`, and the script `unreported_remapping_reaches_other_volume`, also with `--write`.

**Cost.** A read or flush on a third-party unit takes one more round trip, or up to two under load. One INQUIRY runs at a time, and covers all earlier commands.

**Rejected.** Withholding a write's status too: the rejection of its flush ends the session, so the write would report a lost session in place of a full disk.
Sending the INQUIRY with the command: a target may reorder the two.

**What no initiator can prevent.** The writes of about two round trips land on the other volume, unless that is reserved. A mapping that changes and changes
back within one round trip goes unnoticed. No SCSI command names its logical unit by more than the LUN.
