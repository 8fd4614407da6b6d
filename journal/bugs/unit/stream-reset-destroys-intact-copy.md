# A stream reset beside a damaged table destroyed intact copies

**Found by** a model tester of the fixes. It needed a damaged `tags` sector on the primary, an unflushed write in the same MiB, and a reset of the stream.

**Cause.** One damaged table sector lost the checksums of its blocks. A secondary that was not in sync could then vouch for them only through the pair's history: which blocks
either replica had changed since a common flush. Every gap in that record (regions instead of blocks, a crash, a half-completed flush, a full disk, an earlier release) forced a
choice between invalidating a saved block and reviving a fenced write. Seven earlier fixes each moved that line.

**Fix.** The log engine keeps a third table, `copies.v1`. Any two tables determine an entry, so the store repairs the damage itself, also without a mirror. A peer's copy is judged by its
content alone. The records of changed and unflushed blocks, `changes.v1` and the "peer is ahead" rule are deleted.

An entry that was damaged before it had a copy, or in two tables, is compared with the log's record headers. The peer's block must match the only logged write that agrees with what is left. The in-place
engine compares the peer's block with its own data.

**Test.** `TestPairMatchesItsModel` (all 8 seeds failed before; 120 pass now), `TestDamagedSectorOfEachTableInTurnLosesNothing`, `TestPowerLossAndADamagedSectorLoseNothing`,
`TestStoreWithoutCopiesOpensOnAFullFileSystem`, and the script `stream_reset_destroys_intact_copy`.

**Cost.** 2 GiB more disk and page cache per TiB, and a third table page per cold access.
With tables for 100 GiB on a virtual disk, a cold start takes 0.9 s instead of 0.2 s, and the first, which builds the table, 2.3 s. Before the new table was prefetched too, a start took 8 s.
In return, a mirrored write updates no bitmap, and a checkpoint waits for two syncs in a row instead of five.

**Rejected.** Parity of a sector depends on several blocks, so replay could not repair it after a power loss. With a plain copy, two zeroed sectors would agree on a hole; hence the mask. The header
search alone needs no new file, but reads up to the whole log, and cannot tell a zeroed tag from a lost write of a deallocation.

**What remains.** See [two damaged tables](two-damaged-tables-destroy-intact-copy.md).
