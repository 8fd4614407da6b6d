# A block copy erased its own image after a resize

A model tester found it.

**Symptom.** After `image resize`, `blockdev-mirror` of an idle disk onto its own export erased the image.

**Cause.** The agent had ended the disk's connection, and the guard counted only open ones.

**Fix.** The agent records the client's end of each connection, and counts a node for as long as QEMU has that socket. [The decision](../../decisions/users-of-an-image.md) has the options and the two remaining cases.

**Cost.** Two netlink queries and one file in the runtime directory for each NBD connection of a system QEMU.

**Test.** The script `resize_lets_block_copy_erase_its_source`.
