# `status` advises erasing the only intact copy of a block (open)

Found by a model tester.

**Symptom.** After `unit remove-replica`, the rebuild could not read a block of the primary. `status` advised `disk erase` for the removed replica, which had the only intact copy.

**Cause.** `isKeptForLostBlock` covers only the slots that healing has retired.

**Test.** The script `status_advises_erasing_only_intact_block`, as an expected failure.
