# A discard on a full thin target gets `ENOSPC` (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** In a cluster that has had a backup, a discard fails while its third-party target rejects all writes.

**Cause.** The unit takes neither the record of the discard nor zeros, so a restore would bring the data back.

**Why it is open.** It is the cost of [preventing that](../restore/restore-undoes-repeated-discard.md). No further fix was attempted.

**Test.** The script `full_thin_target_refuses_discard`, as an expected failure.
