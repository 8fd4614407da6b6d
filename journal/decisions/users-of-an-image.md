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

Two cases remain. A QEMU in another network namespace is invisible to `unix_diag`. And a node that is retrying its connection has no socket: for up to 16 s after the agent's return, a second node looks like its reconnection.
