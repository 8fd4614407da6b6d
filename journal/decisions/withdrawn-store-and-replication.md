# The circular log and record replication are withdrawn

Commit d32b209 has a circular-log store, replication to three replicas, eviction of bad disks, relays, image limits, rebalancing and the client's split.
Its journal has their measurements. The next commit returns to the tree of dea99a3, and reverting it brings all of that back.

A store's migration cannot be undone, so we did not release it with these failures open:

| Commit | Failure |
|---|---|
| 53ad22d | With three replicas, killing two at once hangs I/O for over 75 s, also after they return |
| 53ad22d | After an upgrade under load, a mirrored cluster was not in sync within 75 s: copying 39 MB took 73 s during the migration |
| 53ad22d | A simulated power loss during first writes left a block with a checksum mismatch on an unmirrored unit, and its guest got `EIO`. That is data loss, unless the fault injector caused it |
| a169f81 | `TestBackupOfTheEarlierReleaseIsRestored` failed, and `TestProtections` missed a removed replay |
| a169f81 | Black-box checks of a restart beside a corrupt copy, a partial write to a corrupt block and a mass deletion failed. The causes are unknown |
| e5e5f41 | 4 of 22 random fault runs made no progress for 90 s, with no violation |
| e5e5f41 | `TestVhostUserGuestSurvivesAgentRestartsAndAResize` once left an inconsistent ext4. The cause is unknown, and may be older than these commits |

The changes depend on each other, and dea99a3 is the last commit on which we saw every test pass.
