# Discarded space returns at one GiB per second (open)

A model tester found it in 0.4.0.

**Trigger.** A large, sparsely written image is deleted or discarded while the disk is full.

**Symptom.** Space returns at 1 GiB of addresses a second, so other guests can get `ENOSPC` for minutes.

**Cause.** `ListNextBatch` paces the release by address, whether or not the extents hold data or the disk is full.

**Test.** The script `discarded_space_returns_at_one_gib_per_second`.
