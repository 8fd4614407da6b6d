# After an upgrade, a block copy erases an idle disk

A model tester found it.

**Symptom.** Until its first request after an upgrade from 0.4.0, an NBD disk is not protected from a block copy onto itself.

**Cause.** Release 0.4.0 records no node sockets, and `listNodes` takes a missing record for an empty one.

**Fix.** [No connection is matched to a node](../../decisions/users-of-an-image.md#no-connection-is-matched-to-a-node) any more. A missing record counts as an unidentified node, beside which a job's erasure is refused, and the close of another node releases nothing.

**Cost.** Until an upgraded disk has been written, a first modification that erases its first data fails, and its unplug leaves the image in use until its socket is detached or QEMU exits.

**Test.** `test/reproductions/testdata/upgrade_lets_block_copy_erase_its_source.py`
