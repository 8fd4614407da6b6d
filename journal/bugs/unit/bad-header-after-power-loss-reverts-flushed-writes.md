# A bad header after a power loss reverted flushed writes

**Found by** a model tester of the units.

**Symptom.** After a power loss and one flipped bit in a record header, 91 of 100 flushed blocks had their old content, with no error.

**Cause.** Recovery learned what was durable only from the records before the bad one, and from the index's header, which a power loss reverts. It
took the header for a torn write.

**Fix.** One flipped bit is corrected through the CRC. For other damage, recovery searches the rest of the heads' segments, and the free segments, for
a later header that calls the missing record durable. Record identifiers now count up from a random value, so a later header can be recognized without
its predecessor, and a guest's data cannot pass for one.

**Test.** `TestFlippedBitInARecordHeaderIsCorrected`, `TestZeroedHeaderOfADurableRecordIsNotTakenForTheEnd`,
`TestStoredDataDoesNotPassForALaterRecord`.

**Cost.** A start reads up to 12 MiB more, and 4 KiB of each free segment. The format is unchanged.

**Rejected, and what remains.** Accepting any header with a valid CRC would let a guest keep the unit from starting. Reading the start of every
segment costs 262,144 reads per TiB. Damage of several bits in the very last commit still looks like a torn write. So does that of a segment's last
header, if the power loss kept index pages that point into the next segment but not the index's header. In a cluster the flush counter's witnesses
expose both.
