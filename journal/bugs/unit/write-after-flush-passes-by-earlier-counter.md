# A write after the secondary's last flush passed for an earlier one

Found by the model that [dated blocks by their headers](upgrade-with-absent-secondary-erases-intact-copy.md), and shown only in a unit test.

**Symptom.** A busy `log` primary of 0.4.0 changed a block with a CRC of its own just after the last flush that its secondary got. When that block was corrupt, the repair restored the previous version, with no error.

**Cause.** The search took every record with a lower flush counter for one before that flush. But a record that is sealed while another stream's is open keeps the previous counter, whatever writes it has.

**Fix.** Such records count only if no other stream had one between the two counters. Otherwise the last that counts is the one at which the previous counter rose. The proof for two damaged tables uses the same bound.

**Cost.** On a primary that was busy, the blocks of the secondary's last flush lack this proof.

**Test.** `TestWriteAfterThePeersFlushDoesNotPassByItsRecordsCounter`.
