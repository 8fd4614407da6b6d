# Snapshot on third party unit gives ENOSPC (open)

A model tester found it in 0.4.0.

**Trigger.** An image without data gets a snapshot, in a cluster of only third-party units.

**Symptom.** Its writes get `ENOSPC`.

**Cause.** `prepareHead` checks only the units that hold extents for their support of layers, and not the home unit.

**Test.** The script `snapshot_on_third_party_unit_gives_enospc`.
