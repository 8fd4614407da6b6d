# A restore with another `cluster.secret` erased every image

Found by a model tester.

**Symptom.** With a current backup and a new secret, the restore called each disk old, and the advised `--old-replica` unmapped every extent.

**Cause.** As in [the replaced secret](replaced-secret-makes-restore-erase-images.md): an undecryptable label counted as none. It also let a backup from before the archive pass, although the reuse logs were closed.

**Fix.** The restore names the secret as the cause. With `--accept-data-loss` it keeps the backup's extents. Such a label also proves that the reuse log is closed.

**Cost.** None.

**Test.** `TestReplacedSecretRewritesEveryLabel`, and the script `lost_secret_makes_restore_erase_images`.
