# A socket for each guest

Release 0.2.0 had one socket for all images, open to a group that every QEMU had to join. A process with one guest's rights listed,
read and overwrote another tenant's image. The options below were reasoned through; only the chosen ones were built.

## Who may connect

| Option | Problem |
|---|---|
| A socket per image, open to the group | Every QEMU on the host still reaches every attached image |
| Unguessable paths | The path is in QEMU's command line, which every user can read, and must be equal on both hosts of a migration |
| `chown` the socket | The agent is not root, and must create the socket again after each restart |
| The agent checks `SO_PEERCRED` | Chosen. Without `--user`, the first user that connects keeps the socket |

libvirt's QEMUs share one uid, so a domain's socket is also bound to the first process with the domain's `-uuid`. That stops mistakes and
a plain `connect`, but not `ptrace`. The boundary there is AppArmor.

## The AppArmor rule

We did not want the hook to edit profiles that libvirt generates. libvirt names a domain's profile `libvirt-UUID`, and AppArmor expands
`@{profile_name}`, so one static rule gives each domain one directory. The cost is the UUID in the disk's XML. A symbolic link from a path
without the UUID would have hidden it, but two domains cannot share such a link for one read-only image. The hook refuses another domain's
path and prints the right one, which covers a copied definition. The rule is compiled and matched in a test. It has not been enforced: our
test machines' kernel has no AppArmor.

The hook attaches at `start`, not at `prepare`, because it takes QEMU's uid from the DAC label. `migrate` only sets a flag that the next `start`
consumes and `restore` clears, so a migration that fails early cannot make a later restore look like one.

## New and upgraded hosts

`fencefs init` could have written a key for new hosts, but 0.2.0 refuses unknown keys, and a new host with an old or hand-written file would be
open. The agent decides instead, once, by whether an earlier release has used its data directory.
