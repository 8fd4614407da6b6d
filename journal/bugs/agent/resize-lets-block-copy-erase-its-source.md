# After a resize, a block copy erases its source (open)

A model tester found it.

**Symptom.** After `image resize`, a block copy of an idle NBD disk onto its own export is not refused, and erases the image.

**Cause.** The agent ends the connection of a grown image, and QEMU reconnects only at its next request. `hasSecondConnection` counts only open connections.

**Test.** `test/reproductions/testdata/resize_lets_block_copy_erase_its_source.py`
