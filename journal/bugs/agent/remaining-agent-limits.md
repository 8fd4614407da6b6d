# Limits of the agent that were examined and stay

Model testers and the documents listed these. Each was reasoned through from the code; none has a fix.

| Limit | Why it stays |
|---|---|
| The agent is killed in a message exchange, or [twice](killed-agent-and-keeper-hang-paused-guest.md) together with `keep-connections` | QEMU 7.2 [drops its handlers](../../decisions/vhost-user-reconnection.md) when the connection of stopped rings closes, and ignores the back end from then on. No process can hold a socket past its own death, and reading a message and answering it cannot be one step |
| A vhost-user request waits for space without a limit, and a guest with an overtaken one cannot migrate | virtio-blk has no status for it, and an I/O error makes the guest drop data. QEMU migrates one index for each ring, which [cannot describe a gap](../../decisions/vhost-user-handoff.md) |
| A copied hypervisor that was admitted makes the original's guests wait | Both have one certificate and one client owner, so only one can run, and evicting a copy with guests stops those instead. Evicting an idle copy seems possible, and was not tried. `TestCopyThatBootsDuringAnOutageEndsNoGuest` shows the wait |
| Two QEMUs without `-uuid` count as one guest | A migration's two command lines share nothing else that identifies the guest. Refusing them would end the migration of running guests that have none |
| On a host upgraded from 0.2.0, `nbd.sock` gives its group every image | Those guests' configurations name that socket, they share one user, and nothing records which image belongs to which. Any restriction would stop one of them, so the operator ends it with `nbd_socket_access` |
| Twelve stalled NBD requests of 32 MiB delay other guests' large requests | Any bound on memory has such a number; see [the options](../../decisions/agent-limits.md) |
| A QEMU can make its eventfds block | The flag belongs to the open file, which QEMU shares. QEMU is trusted, its guest is not |
| The AppArmor rule is only compiled | It has still not been enforced in a test |

The libvirt tests now run the agent with `CAP_KILL` alone and `no_new_privs`, as its service does, and pass. They still run it as uid 0 and without systemd's private mounts.

## Later leads of a model tester of the connectors

Both were examined by reading only.

- **A failed read reports its whole buffer as used.** QEMU's own virtio-blk does the same, and the status byte, which reports the failure, is the last of that length. It is unchanged.
- **A source agent of 0.3.0~pre1 counts as confirming its stop.** It keeps no record of a stop, so [its restart during a migration](agent-restart-corrupts-migrating-guest.md) can corrupt
  the guest's memory, as in that release. That has since been fixed.
