# A restore lost later images and extents without a flag

Known from the code or the design, and reproduced by a model.

**Symptom.** Flushed writes to an image or an extent that is newer than the backup were gone after a restore that needed no flag. The restore named their unit only after its takeover.

**Cause.** Only the lost metadata maps those blocks to a file and an offset. [An earlier fix](restore-omits-later-data.md) rejected a flag, because `--accept-data-loss` would also accept avoidable losses.

**Fix.** The archive keeps those extents. Before a cluster has one, the restore searches before its takeover, and needs `--discard-later-changes`, which there accepts nothing else. So the operator can still look for a later backup or a server's disk.

**Cost.** The units are searched twice. A third-party unit that cannot be searched in 3 s needs the flag too.

**Test.** The script `restore_loses_later_images`, `TestRestoreNamesTheUnitsWithLaterData` and `TestRestoreWithoutLaterDataNeedsNoFlag`.
