# Scattered small discards return no extents (open)

Known from the design, and reproduced by a model.

**Symptom.** The image keeps its allocated bytes. The range reads as zeros.

**Cause.** The client deallocates only from 1 MiB on, for one discard or a run of adjacent ones, to bound the fragments in the metadata. Nothing records that an extent holds only discarded blocks.

**Fix.** Not attempted: it needs that record, or a scan of the units.

**Test.** The script `small_discards_keep_space`, as an expected failure.
