# A discard on a full thin target gets `ENOSPC`

Known from the code or the design, and reproduced by a model.

**Symptom.** In a cluster that has had a backup, a discard fails while its third-party target rejects all writes.

**Cause.** The unit takes neither the record of the discard nor zeros, so a restore would bring the data back.

**Why it was open.** It is the cost of [preventing that](../restore/restore-undoes-repeated-discard.md). No further fix was attempted.

**Test.** The script `full_thin_target_refuses_discard`.

**Fix.** Since 0.4.0, [the archive](../../decisions/metadata-archive.md) records the discard on another unit. It still fails if no unit accepts the archive, and the target rejects zeros too.
