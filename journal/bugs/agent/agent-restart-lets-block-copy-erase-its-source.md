# A block copy erased its own image after an agent restart

A model tester found it.

**Symptom.** `blockdev-mirror` of an idle disk onto its own export erased the image, and reported no error.

**Cause.** The guard counted only open connections, so the target looked like the disk's reconnection. The handover of connections later hid that for an orderly restart, so the script now kills the agent.

**Fix.** The agent records the client's end of each connection, and counts a node for as long as QEMU has that socket. [The decision](../../decisions/users-of-an-image.md) has the options and the two remaining cases.

**Cost.** Two netlink queries and one file in the runtime directory for each NBD connection of a system QEMU.

**A second reading.** The case of a QEMU that its cgroup has frozen has neither a proof nor an attempt. The agent could read that cgroup's `cgroup.events`, as it reads the state of a stopped process.

**Test.** The script `agent_restart_lets_block_copy_erase_its_source`.
