# After a resize, a second node ends the attachment of an idle disk (open)

A model tester found it.

**Symptom.** After `image resize`, a QEMU with an idle NBD disk opens and closes another node on its socket. Its image is released, another guest writes it, and the first overwrites that.

**Cause.** The agent ends the connection of a grown image, and QEMU reconnects only at its next request. `removeConnection` ends the attachment at `NBD_CMD_DISC` of the only open connection.

**Test.** `test/reproductions/testdata/resize_ends_attachment_of_idle_disk.py`
