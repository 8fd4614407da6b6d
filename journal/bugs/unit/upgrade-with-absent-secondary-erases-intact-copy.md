# An upgrade with an absent secondary erases its intact copy (partly open)

Found by a model tester.

**Symptom.** The secondary of a `log` pair of 0.4.0 was away while the log wrapped. The primary was killed and upgraded, and a block that had not changed was corrupt on it.
The resynchronization invalidated the secondary's copy. Release 0.4.0 repairs the block.

**Cause.** The block has only a CRC, and nothing shows that it has not changed since the secondary's last flush.

**Fix.** The damaged bytes are evidence too. A copy counts if it has the CRC and differs from them in one bit: two versions with one CRC differ in at least 4.

**A second fix, for larger damage.** A block that the cleaner has not moved lies behind the header of its write. If the flush counter rose after that record, to a value that the secondary has had, the secondary has had that version,
unless [that flush overtook the write](flush-overtakes-write-and-dates-stale-copy.md) on a congested stream.
A record with exactly its counter shows that. So does one with a lower counter after the same gap, if the secondary's is not from an interrupted resynchronization.
It says so at the start of a stream, if it was in sync when its process started and its counter has not changed since. That needs no stored field.

The header's own counter is no evidence. A resynchronization stores later versions under the counter that the store had before it, so an old disk of the former primary would seem to have them.

**Cost.** One more read of a corrupt block. The search of the headers was made already.

**What stays open.** Larger damage to a block that the cleaner has moved, or with a secondary that has begun a resynchronization before its start; the secondary then saves its copy in `unproven-blocks`.
[The decision](../../decisions/checksums.md#older-blocks) has the proof that no rule can repair it in general.

**Test.** `TestOneFlippedBitIdentifiesACopyWithACRC`, `TestHeaderOfAWriteProvesACRCToAPeerWithALaterFlush`, `TestOnlyACompletePeerSharesTheFlushesSinceTheLastGap`, `TestSecondaryIsCompleteOnlyWithTheCounterOfItsStart`,
and the script `upgrade_with_absent_secondary_erases_intact_copy`, also with `--two-bits`. With `--moved` too, it is an expected failure.
