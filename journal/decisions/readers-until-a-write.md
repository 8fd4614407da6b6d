# A write ends a view, not a take

**Problem.** Three bugs came from one missing fact, whether an attachment has written.

| Bug | Now, from cluster version 7 |
|---|---|
| `qemu-img convert` beside a writer exited with 0 and a state that never existed | A tool is refused beside a live member that has written |
| A guest that only read a base image lost it when another guest started during its agent's restart | It yields, and reads until the image's next write |
| [`image move` resumed a source after its destination had run the guest](../bugs/agent/moved-image-admits-outdated-source.md) | It needs `--force` once the destination has written |

`Attachment.IsUnwritten` records that fact, and `IsRevokedByWrite` marks the readers that the next write ends. The first is negative so that an attachment of an earlier version counts as a writer, without a migration.

| Option | Result |
|---|---|
| Refuse a tool beside any live member | It would refuse `qemu-img info` on every base image that is in use |
| Refuse it only at its open | A copy that began before the guest's first write would still be torn. So that write revokes the tool, also across a restart of its agent |
| Make the displaced reader read-only | Its syncs would succeed, and a failing sync is what keeps an outdated guest from migrating. It yields instead |
| Clear the fact where the first-write time is recorded | The leader overwrites committed extents without a log entry. A first write now counts as a take, which always has one |

**Found by reading.** The server checked a revocation only before a READ, so a read could return the data of the write that had revoked it. It checks again afterwards. `TestReadThroughTheServerFailsIfItsReaderIsRevokedMeanwhile` in `client` forces that race, and fails without the check.

**Cost.** One log entry at the first write of an attachment that writes through the server. A yielded reader gets the extents that it has not cached through the server, until its guest restarts.
A tool on a pinned image's other hosts now has the members asked, which fences a silent one.

**Test.** `readers_test.go` in `internal/metadata` and in `test/agent`.

**A model tester** let a tool and a base image's reader miss a write, through an agent's kill, a failover and a fence. Each read and block status failed afterwards; after a kill, `qemu-io` first waits out its `reconnect-delay`.
By reading it found the READ's race in SEEK, which could report the holes of the revoking write. SEEK now checks in the same view of the state as each of its steps. No test forces that one.
It also migrated a vhost-user guest both ways between an agent of 0.3.0 and a new one, across a resize, and QEMU had the true size each time. Tools beside a writer were admitted until the version rose, and refused afterwards.
