# A vhost-user guest with a read-only or shared disk could not migrate (partly open)

The README listed it after the [fix for shared images](shared-image-migration-loses-writes.md).

**Cause.** Such a disk was admitted only once a confirming disk was open. QEMU connects to all sockets at once, so that was a race, which its three retries could hide.

**Fix.** It is admitted if QEMU's command line names another writable vhost-user socket, and its rings start only after that disk's source has confirmed the stop.

**Test.** `TestReadOnlyVhostUserDiskMayPrecedeTheImage`.

**Cost.** Up to one query and one record write for each such disk at the switchover.

**Still open:** a guest whose vhost-user disks are all read-only or shared. Four designs were reasoned through, and none was built.

| Design | Problem |
|---|---|
| Ask each host that has the file open | A guest that migrates while paused starts its rings after its source has exited. It would be lost, where now its migration is refused |
| Mark the stop in the used ring | The mark of an earlier pause can arrive while its removal is lost with the dirty log. That admits corrupt memory |
| Record each stop on the servers | It needs an attachment for each guest and file, and a server for each pause and resume |
| Admit it, now that [the switchover waits for the agent](paused-migration-kills-only-copy.md) | The destination cannot tell that the source's keeper was killed too, or that its release is older. That would turn a refusal into corrupt memory |
