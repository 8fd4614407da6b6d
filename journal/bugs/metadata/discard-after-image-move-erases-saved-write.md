# A trim erased a write that another host had saved

Found by a model tester of lost writes. A source trimmed 512 KiB, a destination saved a block there, and `image move` returned the image. The adjacent
trim then zeroed that block.

## Cause

A discard is widened to the run of adjacent discards before it, and the run outlived the layout that had kept other writers out.

## Fix

Every loss of the layout resets the runs. A waiting discard that was widened under an earlier take gets its own range back. A client that holds no
layout (`DisableDirectIO` with a negative `HoldTimeout`) is never told of a move, so it does not widen at all.

## Test

`TestOrdering/DiscardRunEndsWithTheLayout` in `client`.

## Cost

A run of small discards that spans a recall may leave an extent allocated, though zeroed.
