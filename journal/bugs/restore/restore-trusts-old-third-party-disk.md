# A restore trusted an old copy of a third-party disk

Found by a model tester of the operator's tools.

**How it showed.** A restore accepted a target that ran on a copy from before the backup. Once the newest disk was back, an image read the data of
the image that had reused its blocks. With a copy from after the backup, the leader accepted the return to the other disk, and a saved write was lost.

**Cause.** The restore did not compare the disk with the backup's stamp. The leader took any later record for proof of a current disk, even one that the
replaced history had written on another copy.

**Fix.** The restore runs the leader's check, and treats an old disk as a unit that cannot be used. From cluster version 5 on, it also stores the length of
the reuse log that it has applied, and the checksum of its last record, which may be open. The leader rejects a disk on which that record differs, or on which
another history has written a later one.

**Test.** `TestRestoreUsesOneCurrentCopyOfAThirdPartyDisk`, and the script `restore_trusts_old_third_party_disk`, also with `--later-copy`.

**Cost.** Two more reads per stamp after a restore. Moving to the other copy takes another restore.

**Rejected.** A record that the restore writes itself would fail it on a full thin target.
