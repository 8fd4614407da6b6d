# The shipped daemons on a virtual clock

## Problem

[The simulation](simulation.md) drives models of the client, the coordinator and the unit, and most late bugs of 0.3.0 were in the real ones.
The process tests run those, but wait for real timeouts: a random run takes minutes, and does not replay.
A prototype had run the real daemons under `testing/synctest`, with an in-memory network behind a global switch, and with orderly stops as its only node fault.

## Design

`test/cluster` gives each node a `daemon.Machine`: a network, a random source, a file system for the Raft log, and a wait before the unit's state file is written.
The store is the ring on its simulated disk. The client already took its dialers as parameters.

**Mutexes.** `synctest` advances the clock only when every goroutine is durably blocked, and a wait for a `sync.Mutex` does not count.
The unit holds `roleMutex`, `commitMutex` and `fileMutex` across disk waits, the leader holds `requestMutex` across a request, and the ring and Pebble hold theirs across I/O.
A slow disk with a second waiter would stop the clock. This was read from the code; the first two options were not built.

| Option | Verdict |
|---|---|
| Channel locks in the product | It changes hot paths for a test, misses Pebble and `crypto/tls`, and each new mutex can break it |
| `-tags faketime` | It has no `synctest.Wait`, which a kill needs to copy a node's files at one instant |
| `go build -overlay` with three more wait reasons in the runtime's table | Chosen. One process has one bubble, so every holder of a mutex is inside it |

The overlay needs a second build, and so a child process. That also isolates each seed: a panic or a busy loop is reported with its seed, and killed nodes need not release anything.
The cost is a full compilation, about 230 CPU seconds with a cold cache, and edits that a Go release can break. Each edit names its anchor, and the build fails unless that occurs exactly once.

**Replay.** With an overlay at hand, the runtime's choices inside the bubble come from one fixed sequence, with one processor, no preemption, and garbage collection only at quiescence.
Each row is 40 seeds, run twice, with whole traces compared. The product changed between the second and the third.

| Edits | Equal traces |
|---|--:|
| `rand`, `select`, timer order, mutex starvation, preemption, a random position in the run queue | 35 |
| Also: the runtime's own goroutines reorder nothing and draw no number | 32 |
| Also: a context cancels its children in the order of their creation | 37 |

The second row was a wrong guess, or at least not the main cause. The remaining differences are unexplained. Other maps with pointer keys are the likeliest cause, since addresses vary between runs.
The first version of `TestSeedReplays` required one pair to be equal, and failed in one of six runs.

**Kills.** A goroutine cannot be killed. A killed process loses its sockets and drains on its old disk, and its successor starts on a copy.
Renaming the directory would not do: the unit's witness and the client's retention logs are mapped files, which the old process could still change.

**Operations.** Each seed draws 3, 5, 8 or all operations, so that a run with few kinds repeats them.
The old copy of a migrated or replaced guest keeps sending requests, and probes the block that its successor saved.

## Removed protections

Seeds that end with a violation, on one single unit, or one pair for the livelock, and with one kind of operation:

| Removed | Operation | Seeds of 16 | Before tuning |
|---|---|--:|---|
| `bar-older-attachments` | migrate | 16 | |
| `zero-before-reuse` | replace-image | 16 | |
| `take-at-open` | take-over | 14 | |
| `replay-unsynced-writes` | power-loss | 11 | 0 of 6 on two pairs, and 2 of 20 once disks hang just before the power loss |
| `confirm-local-reads` | take-over | 10 | |
| `fence-before-reissue` | take-over | 9 | 2 of 20 on two pairs, before a takeover could delay the preempt |
| `abort-on-preempt` | take-over | 7 | |
| `retire-preempted-key` | take-over | 3; the other 13 make no progress | |
| `reconcile-serving-primary`, the livelock of a pair | crash-loop | 1, as a lack of progress | 0 of 6 with independent kills and slow disks |

The livelock needs a slow write of the state file, which is why that has an injection point. A script finds it in one run, so the default test uses the script, and the long one also searches.

`hold-mediated-range` was not found, by 26 seeds or by two scripts. Its known interleaving delays the leader's data session but not its control requests, and a link here carries both. `test/faults` covers it.

## What it found

No lost write and no wrong read.

1. [A busy loop in the wait for witnesses](../bugs/replication/witness-wait-spins.md), in 2 of the first 84 runs.
2. [A false problem from `fencefs check`](../bugs/unit/check-uses-session-from-before-reboot.md), in 3 of 500.
3. **Open:** one revert can stop the servers until a restore (seed 30311 on bbfdfdb). A leader commits and marks an entry with one follower, while the other's disk is slow.
   It is reverted, and elects the slow one. The first follower restarts at that moment, and afterwards no log has the mark.
   That it truncates the entry is inferred, since no log line says so. The known issue had named only a leader that also loses its disk. No script repeats it yet.

It also had a mistake of its own, in 2 of 1,274 seeds: it compared the mirrors on the strength of one healthy status, 200 ms after a replica had been wiped.

About 3,100 distinct seeds ran, on several commits, as operations were added: about 330 of them with record replication among the draws.
Four at a time on a loaded 32-core VM, with files on tmpfs, they took 2-4 s each. No single commit has had the 10,000 of a release.
