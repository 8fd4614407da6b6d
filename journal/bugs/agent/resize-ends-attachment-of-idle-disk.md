# After a resize, a second node ended the attachment of an idle disk

A model tester found it.

**Symptom.** After `image resize`, a QEMU with an idle NBD disk opened and closed another node on its socket. Its image was released, another guest wrote it, and the first overwrote that.

**Cause.** The agent ends the connection of a grown image, and QEMU reconnects only at its next request. `NBD_CMD_DISC` of the only open connection ended the attachment.

**Fix.** The agent records the client's end of each connection, and counts a node for as long as QEMU has that socket. [The decision](../../decisions/users-of-an-image.md) has the options and the two remaining cases.

**Cost.** Two netlink queries and one file in the runtime directory for each NBD connection of a system QEMU.

**Test.** The script `resize_ends_attachment_of_idle_disk`.
