# A restore with `--old-replica` named no image

Found by a model tester.

**Symptom.** A unit continued from an old disk, and an image lost a saved write, but the restore's output was that of an exact one. The archive lacked the unit's last flush counter, because the servers were lost at once, or because it was on that disk.

**Cause.** `acceptOldDisks` marks a disk as old only with evidence, and only then are its images named. The flag alone makes `FindWitnesses` drop the hosts, which have that evidence.

**Fix.** The restore names the images of every disk that it uses and that `--old-replica` lists.

**Cost.** None.

**Test.** `TestRestoreNamesTheImagesOfADiskThatIsDeclaredOld`, and the script `old_replica_restore_names_no_image`.
