# A snapshot on a third-party unit gives ENOSPC

A model tester found it in 0.4.0.

**Symptom.** In a cluster of only third-party units, an image without data got a snapshot. Every write then got `ENOSPC` in an empty pool.

**Cause.** `PrepareSnapshots` checked only the units on which the image had extents. A layered image allocates only on units that support layers, and there was none.

**Fix.** From cluster version 8, the snapshot of an image without extents is refused unless such a unit accepts allocations.

**Cost.** None.

**Test.** `TestEmptyImageGetsNoSnapshotWithoutAUnitForLayers`, and the script `snapshot_on_third_party_unit_gives_enospc`.
