# The restore of a server that was behind missed a relocation

Found by a model tester of the operator's tools.

## Symptom

A follower crashed during a relocation, which finished. After `recover --apply`, `backup --server` and a restore, the image read as zeros.

## Cause

The follower's own `BeginTerm` abandoned the relocation that the lost servers had committed. Its number was then not running, so the restore skipped its records, and cleared the zeroed source.

## Fix

`BeginTerm` keeps the abandoned moves with their target unit until that is next zeroed, since their records can precede the state. A restore decides them like running ones, but only
where the state still maps the source. It does the same for any later record of an old number that has a commit record, which also serves states of version 2.
The state now lists the commits that lack a record, and any leader writes those.

## Test

`TestRestoreFollowsAMoveThatAServerBehindHasAbandoned`, `TestCommitStaysListedUntilItsRecordIsCounted`, and such servers in `TestRestoreKeepsTheNewestCopyOfEveryBlock`.

## Cost

Two fields per unit. If the target of an interrupted move never returns, a restore asks for `--lost-unit` although the source is intact.
