# A server on a disk from before `server add` led alone

A model tester of the core found it. A cluster grew from one server to three. After a power loss, the first server booted on a disk from before that, and led
at once. On a third-party unit, which holds no mark, saved data read wrong and its blocks went to another image.

**Cause.** A server without a proof waited only for the voters that its own disk lists, and this disk listed no other.

**Fix.** Unless another voter with an intact disk has answered, it also waits for every learner and configured peer. With such an answer nothing changes: that
voter's log names the later members, so a removed server in an outdated configuration does not hold up a cluster of three.

**Test.** `TestOldDiskOfASoleServerWaitsForAddedServers`.

**Cost.** A rebooted sole server whose configuration lists a server that is down waits for it, for a corrected configuration, or for `server trust-disk`.

**Limit.** If the configuration is as old as the disk, the server knows of nobody to ask, and only [the units' marks](old-config-of-sole-server-leads-alone.md) detect the rollback.
