# A minimum release for running programs

**Problem.** Release 0.3.0 could run beside five earlier ones. About 70 conditionals outside `internal/metadata` chose between old and new rules, each fix had to say
what it did beside each old peer, and an old agent kept its own losses for as long as it ran. The known issues listed that as a loss that no fix in this release could reach.

| Option | Result |
|---|---|
| Keep serving every release | The old paths ran only in the upgrade tests, and several late bugs were in them. Rejected |
| Serve only the same release | A cluster of 220 hosts cannot stop for each upgrade. Rejected |
| **Serve the previous release, and open the data of all** | Chosen. A leader raises older metadata to version 6 before it serves, so only `internal/metadata` and the restore still know lower versions |

The raise needs no survey of the peers: a server or replica without version 6 is refused, which the cluster already treats like one that is down.

**Clients now hold the version.** [The first decision](cluster-version.md) let them negotiate each call. Version 7 changes what a claim guarantees
([write-through-files](write-through-files.md)), and a client of 0.3.0 would lose completed writes under it.

| Where a client's release is recorded | Result |
|---|---|
| In its row of the metadata | Servers of 0.3.0 could not decode the field, and it is needed exactly while they may run. Rejected |
| In bits of its verifier or retention id | Those of 0.3.0 are random, so that would be a guess. Rejected |
| **In the leader's memory, from a call at the start of each connection** | Chosen. A new leader counts every client as old until its first heartbeat, which only delays the rise |

A client could join between the leader's check and the entry. The leader therefore refuses older clients first, and checks again.

**Wrong guesses.**
- That a stopped agent frees the version at once. It leaves its client for its successor, so the version waits for `idle_fence_timeout`. Two tests timed out on that.
  It is the better behaviour: an agent of 0.3.0 that only restarts is not locked out.
- That every old release can be recognized. The handshakes of clients from 0.3.0~pre2 to 0.3.0 are equal, so all of those count as 0.3.0, and are refused from version 7.
  The mirror's hello names no release either. A secondary therefore keeps its guard against a primary of 0.3.0~pre2 or pre3, which a leader of 0.3.0 could still assign.

**What an old client sees.** It has no status for this, and `NFS4ERR_ACCESS` would make it report a removed host and give up. It gets `PROG_MISMATCH` and keeps
trying with its retained writes, while `status` and the leader's log name its host.

**The socket for all images** no longer admits the agent's group. That served only guests that were configured under 0.2.0, and let each reach every image.

**A bug on the way.** The first refusal took a retention id of 0 as the mark of an old client. A new agent inherits that id from a log of 0.2.0 or 0.3.0~pre1, so after
a crash and an upgrade it got no key, and could not replay its writes. The leader now records the call instead. `TestUnsyncedWriteOfAnUnsupportedReleaseIsReplayed` covers it.

**A model tester** paused an agent of 0.3.0 with unsynced writes to an image and a shared one until the version had risen. It was refused on its return, and its upgrade saved
both (`TestAgentThatIsPausedDuringTheRiseKeepsItsUnsyncedWrites`).
