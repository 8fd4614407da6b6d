# A difference from a snapshot of 0.4.0 was applied to another base

A model tester found it by reading.

**Symptom.** `import-diff` accepted any snapshot with the name of the stream's first, so the backup was wrong.

**Cause.** A snapshot from before cluster version 8 has no content id.

**Fix.** `export-diff` then sends a hash of that snapshot's data as its id, and `import-diff` hashes its own base. Assigning ids at the upgrade would have refused the next difference of every existing chain.

**Cost.** Both commands read that snapshot once in full. A stream that 0.4.0 or Ceph has written still has no id.

**Why that stays open.** Such a stream names its base, and has none of that base's data. So two sources with different snapshots of one name can write the same stream, of which one is right for the importer's base. Refusing both would end every chain from Ceph.

**Test.** `TestDifferenceFromASnapshotOfRelease040NeedsAnEqualBase`
