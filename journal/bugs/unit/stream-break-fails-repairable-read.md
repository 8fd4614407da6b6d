# A short break of the stream failed the read of a repairable block

**Found by** the model that looked for `bugs/unit/two-flipped-entries-lose-both-blocks.md`, with bit flips and connection resets under load.

**Symptom.** A guest's read got `EIO`, and the primary logged "no mirror to repair it from". The next stream was up within half a second.

**Cause.** A repair failed at once without a stream.

**Fix.** A host's read or partial write waits while the primary is blocked, and for 3 s after the end of a stream or the start of an epoch.

**Test.** `TestReadOfACorruptBlockWaitsForTheNextStream`.

**Cost.** Such a write delays its session, and a fence of its key, as long.

**Rejected, and what remains.** With a secondary that stays away, the block gives an error until it returns. Waiting for that would hang the guest if its disk is lost.
