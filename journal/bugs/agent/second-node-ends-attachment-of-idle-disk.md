# A second node ended the attachment of an idle disk

A model tester found it.

**Symptom.** After an agent restart, QEMU opened and closed another node on an idle disk's socket. The image was released, another guest wrote it, and the first overwrote that.

**Cause.** `NBD_CMD_DISC` of the only open connection ended the attachment, although the disk had yet to reconnect. The handover of connections later hid that for an orderly restart, so the script now kills the agent.

**Fix.** The agent records the client's end of each connection, and counts a node for as long as QEMU has that socket. [The decision](../../decisions/users-of-an-image.md) has the options and the two remaining cases.

**Cost.** Two netlink queries and one file in the runtime directory for each NBD connection of a system QEMU.

**Test.** The script `second_node_ends_attachment_of_idle_disk`, and `TestPeerSocketExistsUntilItsProcessClosesIt`.
