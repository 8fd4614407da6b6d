# Full unit refuses overwrites without warning (open)

Found by a model tester. Release 0.4.0 does not have it.

**Trigger.** A unit with snapshots reaches its size while other units have space, for example because another image grows there.

**Symptom.** Overwrites get `ENOSPC` with the pool 38% full. `status` is healthy and has no warning, before and after.

**Cause.** Extents and layers share one limit on each unit, and overwrites cannot spill. Extents spill only at 94%, and the warnings and alerts concern only the whole pool.

**Test.** The script `full_unit_refuses_overwrites_without_warning`.
