# A restore erased every image after a change of `cluster.secret`

Found by a model tester.

**Symptom.** The restore called each current disk old, and the advised `--old-replica` unmapped every extent. A third-party unit was taken for an old disk at once.

**Cause.** A label that the new key could not decrypt was read as no label. The leader rewrote it without its zeroing stamp, which is what a disk from before its first zeroing has.

**Fix.** `ReadLabel` fails with `ErrUndecryptable`, and the leader then takes the stamp from the metadata, as for a medium error. It also rewrites the labels of the units without an archive.
A label that 0.4.0 left without a stamp is dated by its snapshot. If that does not prove it current, the restore needs `--accept-data-loss` and unmaps nothing.

**Cost.** One read of each label per term.

**Test.** `TestLabelOfAnotherKeyIsNotAbsent`, `TestSnapshotDatesALabelWithoutAStamp`, `TestReplacedSecretRewritesEveryLabel`, and the script `replaced_secret_makes_restore_erase_images`.
