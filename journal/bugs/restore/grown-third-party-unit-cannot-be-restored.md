# A restore found no archive on a logical unit that had grown

Found by a model tester.

**Symptom.** `server restore --unit-url` said that no unit had a readable archive.

**Cause.** The label follows the allocatable space that the unit had at its addition, and the restore computed that from the present capacity.

**Fix.** The restore takes the size from the backup or another archive. If nothing else is found, it scans the disk from its end for the last label, and skips what the disk reports as deallocated.
A second label at the new end was rejected: a unit can grow unnoticed, and existing clusters have none.

**Cost.** Without a backup, a fully provisioned target is read over all that it has grown by. A URL of a disk without any label is read whole.

**Test.** `TestScanFindsTheLabelOfTheLastAddition`, and the script `grown_third_party_unit_cannot_be_restored`.
