# A fragmented pool stalls the archive

A model tester found it in 0.4.0.

**Symptom.** With 42% of the pool free in short runs, the metadata grew. The archive could not, so every first write and change of names waited.

**Cause.** A label has one block, and listed all ranges of its area. So `ReserveArchiveArea` took at most 128 free runs.

**Fix.** From cluster version 8 an area has up to 16,384 ranges. The label lists the first 128, and the area starts with an index of the others, in frames of one block. Each frame lies in a range that an earlier one has listed.
A damaged index counts like an unreadable block of the log.

**Cost.** None for an area of up to 128 ranges, whose format is unchanged. A restore of 0.4.0 cannot decode a label with an index. The new bound still stops a snapshot above 200 MB in a unit with only runs of 16 KiB, or above 50 GB with runs of 4 MiB.

**Test.** `TestArchiveGrowsIntoFragmentedSpaceAndRestores` in `test/cluster`, `TestAreaOfManyRangesIsFoundThroughItsLabel`, and the script `fragmented_pool_stalls_archive`.
