# A repeated restore replaced the blocks of a returned unit

Found by a model tester of the operator's tools.

## Symptom

After `--lost-unit`, a guest wrote into the hole, and that extent was relocated. With the unit back, the same backup restored the new extent's zeros over intact blocks.

## Cause

The restore mapped every recorded move of a file. Within one history, a source that the backup lacks proves that the backup's extent was freed. Across a restore it does not.

## Fix

The restore tracks at which extents each range of the backup may have been. A move of a later history, which its term identifies, counts only where its source is one of those, or the range is on an unreadable unit.

## Test

`TestSecondRestoreKeepsTheBlocksOfAReturnedUnit`, and repeated restores in `TestRestoreKeepsTheNewestCopyOfEveryBlock`.

## Cost

Extents that the later history has allocated are lost, as all extents after a backup are.

## Rejected, and remaining

With repeated restores, the model failed after 167 cases. Without a commit record, a restore can keep a part of each copy, and the next one then took a changed target for proof that the source was unused.
After a restore, only an unchanged copy now decides.
