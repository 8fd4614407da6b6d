# The libvirt hook misread some disks

Model testers of the guards and of the fixes noted these. Each kept a domain from starting.

| Case | Cause | Fix |
|---|---|---|
| A writable node is also a `backing=`, as for image fleecing | One read-only reference made its socket read-only | Every reference must be read-only, including a device's `drive=` |
| `-blockdev` in JSON | It was not parsed | It is flattened to the dotted form |
| A path below `/var/run` | It was compared as text | It is mapped to `/run` |

**Test.** `TestEverySpellingOfAReadOnlyNodeIsRecognized` and `TestEveryUseOfTheAgentGetsASocket`.

**Not changed.** `virsh blockcommit` fails once a domain has started with an image as its `<backingStore>`. That socket is read-only on purpose, and NBD cannot make an open export writable.
