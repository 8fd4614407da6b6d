# A restore took a second addition of a third-party unit for the first

Found by a model tester of the operator's tools.

## Symptom

After `unit remove` and `unit add --overwrite` of one logical unit, a restored image read another image's data.

## Cause

Only the designator identified the unit, and that outlasts a removal. The new reuse log starts at record 0 again, so the restore skipped its first records.

## Fix

Each addition draws an incarnation, which every record and the tag of every move carry. The restore reads it from the start of the ring. On a mismatch the unit of the backup is lost,
and the present one is a later unit: if the history in its records is related, the images that have moved to it are followed.

## Test

`TestRestoreTellsTwoAdditionsOfAThirdPartyUnitApart`.

## Cost

A second record format, from cluster version 3 on. A record has 250 ranges instead of 253.

## Rejected, and remaining

Two additions that both precede cluster version 3 have left nothing that tells them apart. So the restore of a backup of that age names each third-party unit, and needs `--accept-data-loss` (`TestThirdPartyUnitThatMayHaveAnotherUserIsARisk`).
