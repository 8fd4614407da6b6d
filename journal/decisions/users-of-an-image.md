# Remembering the users of an image

**Problem.** Only members had a record that outlived their NFS client. Readers, the writers of shared images and unwritten tools were known by their opens,
which an expiry or an agent restart deleted until the next request. Four checks decided "in use", each with other omissions. Ten scripts showed the effects; tests with busy guests had shown none.

## At the servers

| Option | Result |
|---|---|
| Reopen every file when the client rejoins | Leaves the whole outage, and each agent restart, unprotected |
| Never expire a client with opens | Its sessions, locks and layouts would stay too, and a restart still replaces it |
| Give each reader an attachment | A base image has thousands of readers, but at most 1,024 attachments, and each transition copies them all |
| **Keep a lost open until there is evidence** | Chosen. It costs a row only between a client's deletion and the next OPEN |

`State.ListUsers` joins members, opens and lost opens. It serves every command, and the search for the source of a shared disk. A refused command asks each detached user's instance, as it did for members.
For that a named reader now keeps its name as its open-owner. A client also reopens its unattached files at once, because a forced rename ends their records and a reader outlasts it.

A first version refused an NFS REMOVE of any ordinary file in the root directory that another native client had open. The files of a crashed batch job could then be removed only by the operator.
So an open without an `Owner` is marked in its open-owner, and keeps POSIX's semantics.

**Cost.** A killed Go reader with a random `Instance` needs `--force`, where it used to expire after two minutes. Opening a reader takes one more call.

## At the agent

QEMU reconnects an NBD node only at its next request, and nothing in the protocol tells a reconnection from a new node.

| Option | Result |
|---|---|
| Count the connections that ended without `NBD_CMD_DISC` as live nodes | The count can never fall. Every unplug after a resize would leave the image in use, and the guard would take each reconnected guest for a block job |
| Release the membership at `NBD_CMD_DISC`, but keep the attachment | Prevents the outdated write, but displaces a live guest, and does nothing for block jobs |
| **Ask the kernel whether QEMU still has the old socket** | Chosen. QEMU closes it just before it reconnects, and when it deletes the node |

The agent records the inode and the cookie of the client's end, from `unix_diag`, which needs no privilege. `/proc/PID/fd` would need that of a debugger.

## No connection is matched to a node

The first design took a connection for the reconnection of a node whose socket was closed, and let it inherit that node's exemption from the [guard](mirror-onto-its-source.md).
Model testers broke that in five ways, each of which erased an image. Nothing in NBD identifies a node, so every such match is a guess.

| Option | Result |
|---|---|
| Refuse a job-like first write wherever a connection was ever lost | Needs no sockets and no clock, but fails a guest that writes 64 KiB at offset 0 after any crash. Not built |
| Exempt a connection whose first request follows its handshake at once | `drive-mirror` opens its target and starts in one command. Not built |
| **Guard every connection, and ask at its first modification whether another node can exist** | Chosen |

`nodeSet` keeps each lost connection as present, retrying or unidentified. A closed socket stays retrying for 20 s, because QEMU tries at least every 16 s. Two facts keep ordinary guests out of the refusal:

- A job *copies* only what it has read, so a write of data is refused only beside a connected node, or if an unproven second node was recorded before the restart. A guest's write never waits.
- A job *erases* before it uses its source. So an erasure of the first data is refused beside a present or unidentified node, and waits for a retrying one.

**What remains.** An unidentified node is forgotten once a connection has written as no job does, which bounds the refusals after an upgrade.
It is usually the connection's own, so only a provable erasure fails beside it: refusing every possible one [failed ordinary qcow2 guests](../bugs/agent/upgrade-fails-ordinary-qcow2-modifications.md).
A LUKS disk needs no such rule: QEMU cannot zero it, so the job reads first, and its source reconnects. `unknown_node_lets_block_copy_erase_luks_disk` passes without a change.

## Polling the nodes

A closed socket means that its node has reconnected, was deleted, or sleeps before another attempt. Three facts narrow that:

| Fact | Use |
|---|---|
| An attempt fails only without a listener, or by a refusal. So a node can sleep only if its socket was closed when the agent began to listen, or refused a handshake | Only such a node keeps the attachment at another's `NBD_CMD_DISC`. Keeping it for every closed socket would delay each unplug after a crash by 20 s |
| `/proc` shows a stopped QEMU, and under libvirt the name of the thread that connects | A closed node does not age meanwhile |
| The agent has run | The timeouts count its polls, so its own pause, with a connection in the backlog, does not count |

A keeper that holds the listeners would prevent failed attempts, but can itself be dead. Not built.

## A socket that has another image

After a rename and an `agent attach` of the successor, a reader's reconnection must get the former image, and a new disk must not. Both close a socket and then connect.
They differ only in QEMU's answer to a refusal, so the first handshake is refused. Refusing every one would fail all readers of a renamed base image at a crash of the agent.
A repeated `blockdev-add` sends the same bytes as a retry, so no rule can serve one and refuse the other.

That claim, for a second reader: take a disconnected reader, and two runs. In one, its guest reads. In the other, management deletes the node, adds one with the same options, and repeats that after a second.
In both, the agent sees the old socket close, a connection from the same process with the same handshake, its close after the refusal, another after a second, and then reads. The same function makes both connections, in a thread of the same name.
A new disk's first reads can be a running guest's too. So the agent gives both one answer, and refusing both fails every reader of a renamed image at each crash.
Polling has narrowed the case: 5 s after the unplug the attachment has ended, and a new disk gets the new image.
