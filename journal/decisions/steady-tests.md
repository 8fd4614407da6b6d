# Tests that do not depend on the machine's speed

## The problem

After the ring became the default on disks, each run of `.ci/run` failed one to three different tests. Most passed alone.

## The causes

| Test | Cause | Change |
|---|---|---|
| `TestWorkloadCatchesASnapshotThatChanges`, `TestRefusedMigrationLeavesTheGuestOnItsSource` | The load ended, or the fault was healed, at a fixed time, before the state under test | `bench.Goal` makes a workload's times minimums. Eight tests use it |
| `TestPrimaryThatWasNeverReconciledGetsTheNextEpoch` | A ring's catch-up copies the blocks whose durability the replicas had not exchanged, which they do every 200 ms. The test's hung disk cannot read them. This is inferred from the logs and the code | The test holds only the saves of the state, and still fails without `reconcile-serving-primary` |
| Three lease tests of `nfsd` | Their fixture never ran the lease clock, so it stopped 250 ms after the term's start | The fixture runs it, and the tests read it instead of the wall clock |
| `TestKeyThatIsFencedBeforeItsRegistrationIsNotUsed` | The test blocked the session's socket during a fence, and the session ended after 1.2 s | It holds one command, and lets pings pass |
| `TestBackupOfTheEarlierReleaseIsRestored` | It took its backup between the guest's close and its detachment, so the restore revoked the attachment. 3 of 31 runs failed, all at a load near 700 | It waits for the detachment |
| `TestReturnOfALayoutLogsItsStamp`, `TestConversionSurvivesKills`, `TestRenumberedClusterServesItsData` | The leader's next stamp, the conversion's end or the agent's stop came before the test's next step | A fault holds the first two, and the third waits for the detachment |
| `TestProtections/fence-before-reissue`, and the other scenarios that hold the leader's path to a unit | Once a probe of the leader has waited 600 ms, `GET_UNITS` answers no host, by design. A successor that started later than that never logged in. A delay of 3 s after the hold repeats it | The successor logs in first. It passes with a delay of 7 s |
| `TestProtections/abort-on-preempt` | It paused the host once the unit held two commands, which could be the leader's zeroing or archive. Then the host's write was never sent. A new host during the stall, whose key is archived, repeats it | The unit counts the held commands of hosts, and this test and its Linux twin wait for those |
| `TestLIO` | QEMU's user network drops a SYN whose ARP request is unanswered for 1 s, and repeats it after 6 s. A login has 5 s. With all frames held for 2 s, the first connection took 6.4 s, and the next 2.1 s. The failed run has no packet trace, so this cause is inferred for it | The guest pings the host first, and answers no ARP request. Without the ping, the test always fails with the same message. A guest that gets no processor for 5 s would still fail it |
| `TestModel` of `client` | A bug of the product: `Create` repeated a committed creation with a new verifier, and got `ErrExist` | One verifier for each call |

## The disk

A test with one unit and three servers that saves two blocks causes about 500 flushes. The scripts saturate the same disk, and the product
treats a slow sync as a fault: it names the disk, hands a pair over, or changes its leader.
These are the times of a 4 KiB append and `fsync`, measured side by side for 240 s at a load of 300 to 700 on 32 cores:

| File system | Median | 90% | 99% | Longest |
|---|---|---|---|---|
| ext4 on the virtual disk | 19 ms | 600 ms | 1,267 ms | 3,205 ms |
| ext4 on a loop device in tmpfs | 2 ms | 24 ms | 82 ms | 385 ms |

CI's Go tests now use the second. Unlike tmpfs itself, it keeps the ring as the default engine, direct I/O and a journal. It took up to 6 GiB with three packages at a time.
The scripts still run on the disk, and slow disks are tested by injection.

## Wrong guesses

- That the ring's preallocation or the residue of a new unit made the disk slow. That small test writes 43 MiB in 741 requests, and a workload test 159 MiB in 5,300.
- That the lease clock stopped because the process was starved. The first fix waited for it to advance, and so waited for ever.
- That the file system in memory is enough for `internal/unit` under the race detector. At a load of 300, it passed twice with 12 parallel tests, but with 32, streams ended after 1.2 s of silence. It now runs at most 12.

## The scripts

Each script has its own ext4 on a loop device in memory (`isolate.sh`). On tmpfs the units would make no sync, and so skip the code of a disk.
At a load average of 200-500, the quiet guest's longest flush beside a slow rebuild fell from 0.36 to 0.04 s, against a limit of 1.5 s. That is one run each.

| Problem | Change |
|---|---|
| `wide_working_set_stalls_unit` timed flushes on the clock | It counts the nominal service time of its simulated disks. The longest flush has 0.5-0.8 s, 7.1 s without ed2a4e3f, and 36 s with the `log` engine. The limit is still 3 s. It adds the time in which the disks and all of its processes are idle (`idle_clock.py`) |
| Beside a disk in memory, a simulated disk can be slow enough for a handover | `make_primary` restores the roles that a script needs |
| `restore_revives_fenced_hosts_write` had to kill its agent within 200 ms | Gates order the write and the commit. It still fails without its fix |
| Sleeps before a target listens, strace has attached or a write is held | Waits for those states |

Nine scripts still assert a duration of 1.5-15 s, because their bugs were stalls of a bounded length. On that busy machine each stayed below half of its limit.
Two expected failures had stopped reproducing. Neither bug was fixed: a faster handover, and a faster detection of a dead unit, had changed the order of their steps.

## A slow copy of a disk

`TestOldDiskKeepsTheWritesInItsLayers` failed once, with two runs of CI on one machine. Its fixture pauses a unit to copy its disk. The leader's log shows that the unit left service
after 1.2 s, and that the next snapshot was refused before it returned. The five tests that go on to use such a unit now wait for a healthy cluster. A pause of 1.6 s did not repeat the failure in three runs on a quieter machine.

That pause did fail two tests that copy one replica of a pair: the pair's epoch ended, and the next step killed the only replica in sync. They now wait for the pair
after their next write, which completes only in the new epoch. With a pause of 1-2 s in each copy, each passed 24 of 24 runs.

## Repeated runs

The process tests were repeated at a load of 100-300, and also against a build whose daemons stop for up to 350 ms every few seconds, and delay some proposals, control calls and syncs by up to 150 ms.
Load alone failed none of them. The pauses, and five runs of each small package, found these:

| Test | Cause | Change |
|---|---|---|
| `TestFlippedBitInATableLeavesItsBlockRepairable` | A [bug of the product](../bugs/unit/tag-with-one-bit-passes-for-hole.md), which about one random checksum key in 200 exposes | Fixed |
| `TestDamagedSectorOfEachTableInTurnLosesNothing` | With a random key, one damaged entry in 65,536 has the 16-bit tag of the intact one, and so needs the mirror. This is inferred from one failure | The tests that damage those tables use a fixed key |
| `TestExpiredClientRepeatsOnlyTheRemainderOfATornMutation` | It took any held write for its own. The logs fit a write of the archive, after which it cut off the host before its request | `HeldDataPrefix` holds only the test's write. Three tests and two scripts use it |
| `TestRevertedServerHealsBesideAnEmptyPrimary` | A new [bug of the product](../bugs/replication/report-of-abandoned-log-blocks-failover.md) | Fixed |
| `TestConversionMovesTheArchiveBeforeItReplacesAStore`, in a run of CI | A [bug of the product](../bugs/replication/released-unit-counts-as-stalled.md), by inference | Fixed |

`TestPairMatchesItsModel` and the scripts that revert a table still have random keys, so a tag can collide there. None has.
`TestRepairRejectsAnOutdatedCopyWithTheSameCRC` failed once beside other load, when its package took 167 s instead of 25 s, and a replica was silent for 1.2 s.
All of CI's test processes and compilers shared one autogroup of the scheduler, while each daemon had its own. CI now runs each package's tests with `go test -exec 'setsid --wait'`.
At a load of 640, a probe that sleeps for 20 ms and computes for 2 ms ran for 30 s inside and outside a session with 32 busy processes:

| The probe's session | Median delay | 99% | Longest |
|---|---|---|---|
| Shared | 17 ms | 239 ms | 293 ms |
| Its own | 2 ms | 10 ms | 14 ms |

The guests of `test/interop` have their own sessions too. Without either change, `TestLIO` took 707 s at a load of 300-600, and three of its cases missed a timeout.
With both it passed in 201 s at a load of 500-950. That is one run each.

## Repeated runs of the scripts

Each script now has its own session, and so its own autogroup. Before, it shared one with CI's compilers and tests, and so did the daemons that it restarts.
Reading the scripts found two races, neither of which has failed a run:

| Scripts | Race | Change |
|---|---|---|
| Three that plug a disk into a guest | They opened it as soon as its node existed, which Linux creates first | `wait_for_disk` |
| Four that need `unit0a` as the primary | They asserted that role, which a pair can hand over | `make_primary` |
