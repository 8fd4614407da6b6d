# `status` advises erasing the only intact copy of a block

Found by a model tester.

**Symptom.** After `unit remove-replica`, the rebuild could not read a block of the primary. `status` advised `disk erase` for the removed replica, which had the only intact copy.

**Cause.** `isKeptForLostBlock` covers only the slots that healing has retired.

**Fix.** Every retirement records its epoch, and `status` warns of any former copy, whoever removed it. It has no cost.

**Test.** The script `status_advises_erasing_only_intact_block`, and `TestCopyIsKeptUntilACompleteRebuildHasReadEveryBlock` in `internal/server/healing`.
