# After an upgrade, a block copy erases an idle disk (open)

A model tester found it.

**Symptom.** Until its first request after an upgrade from 0.4.0, an NBD disk is not protected from a block copy onto itself.

**Cause.** Release 0.4.0 records no node sockets, and `listNodes` takes a missing record for an empty one.

**Test.** `test/reproductions/testdata/upgrade_lets_block_copy_erase_its_source.py`
