# Review of changed tests

A model reviewer that wrote none of these changes read every change to an existing test between 855ef70 and b5e8fdf.

| Test or change | Verdict |
|---|---|
| `TestVhostUserMigrationSurvivesFaults` | Too weak. The refusal is right, since a dead agent cannot confirm the stop, but any barred row passed, even a former source's. Now the destination's attachment, and no other, must become barred |
| `forced_shared_writer_regains_access --restart` | Too weak. One refused reconnection ended the check. Now the guest tries again after a successor has opened the image on its host |
| `TestNobodyWritesFromAnOutdatedView` | Sound. It accepts a refusal only for an incoming guest while a tool is the writer. The model has one guest id, which held the image first |
| `TestUnitErrors`, `TestUnsyncedWritesOutlastAQuarantine` | Sound. A wait replaces the error. Zeros still fail both, and the data is compared. `TestQuarantinedUnitIsGivenUpWhileGuestsWaitForIt` has the disk that never returns |
| `TestRevokedLayoutDoesNotWaitForTheHomeThatItsFileHasLeft` | Stricter. Only a unit's removal ends the wait for the fence |
| `TestBackupOfTheEarlierReleaseIsRestored` | Sound, with the same data checks. It restarts the old agent, whose refusal it does not assert, and its backup never has a holder |
| 196ab60 | Stricter. The new events are drawn last, so each seed keeps its earlier schedule |
| acbbc9f | Stricter in the fault tests. The fixed seed narrows the property tests; they also passed three runs with random seeds |
| `EndedGuestReplaysAfterTool`, `TestVhostUserDestinationNeedsTheSourcesAgent`, `TestClosingAClientWithRejectedWritesReportsTheirLoss`, `TestPlanReplicaSet`, `TestDirtyLogHasEveryWrittenPage`, the HTTP connection limit, the padding of imports, the storage model's `CleanTail` | Sound. Each expects exactly the new behavior |

The other changes add cases, or follow signatures, options and version numbers.

## An intermittent failure of the tests with booted guests

One of three runs of `TestVhostUserMigrationSurvivesFaults` failed with `sh: nt: not found`: the guest had lost the start of a script.
BusyBox's `read` drops a partial line at `SIGCHLD`, and the guest's script loop was process 1, which gets that signal for every orphan.
The loop now runs in a subshell. `TestScriptArrivesWholeWhileOrphansExit` fails without that. The product was not involved.

Other model reviewers read the later changes. `TestAuthorityRotationRevokesWithoutDowntime`, `TestOtherWritersDoNotSplitAClaimPastItsLimit` and
`TestEveryUseOfTheAgentGetsASocket` are as strict as before. `testTruncateAndPunchHole` exempts only the page that is now written through the server.
`TestLibvirtRestoresOnlyTheLastRun` no longer covers a run that starts within a second of the save. `TestUnorderedRingsMigrateSafelyOnFullDisks` requires no refusal,
so no test shows the destination's wait of 10 s.

## Release 0.4.0

Model testers that had not written them checked the changes to existing tests since 23bc6d2, mostly by their diffs.
The scripts and the mirror and coordinator cases that ran releases before 0.3.0 were judged by their descriptions only.

| Tests | Why they changed |
|---|---|
| Those that ran a release before 0.3.0 beside this one: deleted, or converted to a full stop | Such programs are refused. Their data still opens in `TestDataOfEarlierReleasesOpensWhole` |
| Claims and replays of completed writes to ordinary files: replaced by `client/ordinary_test.go`, or run at cluster version 6 | Such a write is saved when it completes |
| Dating of saves: replaced by tests that require a refusal, even of the current NBD save. A storage migration's target uses `NAME//incoming` | Saved memory is admitted only on exact evidence |
| The recorded guest size: deleted. Tools beside a writer use `NAME//readonly`, and a move back to a source uses `--force` | The size is announced instead. Both refusals are new, and are tested too |
| Linux write layouts: opens are direct, and buffered ones must use WRITE | Only `O_DIRECT` opens get write layouts |
| A migrated guest's discard of a raw disk must pass at once; the test of the wait zeroes instead | A block job never starts with that request |
| The ring's own fault injector and its copies of the store's tests: deleted. Scripts that damage a store name their engine | The store's tests and the scripts run on the ring too |
| Tests of the reuse log: unchanged, but pinned to a cluster without the archive. Two others have a second unit | With the archive a restore infers nothing, and replies wait for one unit |
| `internal/unit` runs its three configurations at the same time | One after another took over 15 minutes under the race detector. A failure in any still fails the package |

One change was rejected and reverted (8752c6f): it kept the archive off the full unit in three tests, and so hid a wait that is now a known issue.

### Weaker than before

| Test | How |
|---|---|
| `TestHostKeepsOnlyItsNewestClaims` | It allows 4,096 claims of dead clients, and the script that it replaces allowed none. No data depends on them |
| `TestManagedSaveOutlastsAReboot` | A reboot between a save and its start is now only a unit test. It passed once with real libvirt |
| `TestSeedReplays` | It needs one equal pair among 8 seeds, because only 37 of 40 replay exactly. It guards no promise of the product |
| `test/cluster`, after a restore | The last check deletes every remaining image that has space, because a restore can undo an `image delete` that no unit has archived. So it would miss an undone deletion that was archived. Older guests may fail with either `ErrDataLost` or `ErrOwnershipLost` |
| `flip_unit_replica_bits` | Under record replication only, it scrubs before the replicas are compared, because a catch-up reads no unchanged data |
| `record_budget_drops_relocation_commit` | It no longer restores after a refusal by the source. That case is the open `restore_maps_abandoned_copy` |
| `old_disk_write_keeps_quarantine` | It ignores the result of its write on the copy |

### Gaps

- Only one random run of `test/cluster` in four is without the archive, which is the default.
- No test has a log of retained writes that 0.3.0 left for an ordinary file, after a restore or with a rejected regrant.
- With the archive, nothing covers a drain's back-off or an interrupted DEALLOCATE, and `replica_membership_test.go` keeps it off for its timing.
- Nine tests of the log engine's tables are skipped on the ring. The case of a partly resynchronized empty peer has no equivalent there.
- `internal/unit` sets `switchover_timeout` to 1 ns, so it never exercises a switchover.
- `repair_from_old_disk_reverts_saved_write` and `stream_reset_destroys_intact_copy` select their damaged sector among those that are half full, instead of 7/8.
  The check did not run them against the code before their fixes.

## The changes after d11f8d1

A model tester that wrote none of them read each change that its author had reported.

| Test or change | Verdict |
|---|---|
| `TestSilentUnitBlocksOnlyItsFiles`, `TestFencesDoNotAccumulateOnASilentUnit` (d430f2a) | Too weak. Any lost session passed as a fence, and nothing showed that the key could not return. Now the host logs in again, and its login or its registration must be refused |
| `RestoreServers` names the targets of rebuilds as lost (0016f00, 7b621b2) | Too weak. It also named a slot that healing had once filled and that was only catching up, which hid any needless refusal. Now only one without a first complete copy. It still names every free slot; scripted restores show that none needs the flag |
| `TestRestoreNamesAnUnfinishedResynchronization` without the archive (d30613e) | Too weak: nothing covered the default. A second test has the archive, and requires one of the two refusals. Pinning the log engine is sound, since a ring's catch-up ends at once |
| The coordinator's fixture has a `DownTimeout`; `replaceLeader` waits for the data sessions (258c2af) | Sound. The first keeps its purpose, and the second adds an assertion |
| `TestRestoreEndsTheWaitForTheWriters`: replaced (d30613e) | Stricter. It asserted the bug. The unit must now wait, and serve after each of four remedies |
| Three tests acknowledge a removed replica (4191fc2) | Sound, and one also requires the warning. The seeds draw other operations, and lose none |
| Tests of `init` read a copy of the former example (f8af07d) | Sound. Only its comment differs |
| `TestReturnOfALayoutLogsItsStamp` (49d651f) | Sound. That warning needs a refuting stamp; a mere wait has another. The data is still compared |
| The scenario of rule 6b; the ring's stored sample (ff7eb5e) | Stricter: it verifies two changes, and two other rules keep the former scenario. No release has the sample's former format |
| `isRevokedDestination` compares a prefix (0016f00) | Sound. It now excuses what it was meant to, with the same image and time |
| `TestLoginExposesAnOldDiskWithoutARestart` rejects writes on the old disk (c0c2965) | Sound for its subject. It avoids a race of the product, which is a known issue |
| The ring's log wraps sooner in `internal/unit` (8700f66) | Sound, with more wraps. Those tests no longer reach the default size of the log |
| The ring as the default (ed7ada5, 3804e61) | Sound. The upgrade tests accept exactly one warning, and only while it is true. The log must still shrink |
| `old_replica_restore_cannot_be_repeated --earlier-backup` (b1796b5) | Sound. A refused export must have the remedy, which must succeed, and zeros are still required |

## Release 0.5.0

A model reviewer that wrote none of them read every change to an existing test or script between d11f8d1 and a2e974c, and the new tests of the handover, the keeper and `internal/yield`.

| Test or change | Verdict |
|---|---|
| `wide_working_set_stalls_unit` | Too weak: it counted only the disks' work. It now adds the time in which nothing runs. Of a pause of 8 s it counted 5.5 s at a load of 140, with 3.7 s of that idle. A stall in which a thread spins beside idle disks is still not seen |
| The workloads with `bench.Goal` | Too weak: a fence could be 90 s late. The former bounds were on a real clock. `TestSilentHostIsFencedAfterTheRecallTimeout` and `TestFenceAbortsQueuedWritesAfterTheRecallTimeout` allow 2.5 s on the virtual one |
| `TestReaderRunsWhileTheOnlyProcessorIsBusy` | Too weak: it excuses a tenth of the polls, since another thread can take an event. `TestEachCallCollectsTheEventsOfReadySockets` excuses none, and fails with `runtime.Gosched` in place of the poll |
| No test required that a zeroing frees space | The change that did so was undone. `unmapping_zero_write_keeps_space` is now an expected failure |
| `TestStoredFormatIsStable` of `layer`: deleted | Too weak: its replacement only reads an old sample, so a change of what is written passed. It is back, with a new checksum, because a first page now follows its data |
| The two tests of a restore with an unfinished resynchronization | Too weak: they ran only on `log`, which is no longer the default. They run on both engines |
| `TestVhostUserRefusesASecondGuestAndPrivateMemory` | Too weak: any error of QEMU that quotes `share=on` passed. Only the current hypervisors may now refuse in the agent's place. `TestTruncatedMemoryFileStopsOnlyItsQueue` has the unsealed memory that is no longer refused |
| `ListClusterWarnings` | Too weak: the tests that require no warning ignore those about disks. `TestHealthyDisksCauseNoWarning` ignores none, on simulated disks |
| `TestSnapshotsKeepTheirContentUnderLoadAndKills` | Too weak on a slow machine, where no write followed the last snapshots. It now has the goal of `TestWorkloadCatchesASnapshotThatChanges`, which is sound |
| `TestHandoverKeepsRequestsThatAnOutageDelays` | Too weak: the agent could save the write before the outage, and an early reply to the flush passed. The write now follows the pause, and the flush must wait. The other tests of the handover are sound |
| `TestOnlyAnExpiredConnectionIsClosed` | Sound, but it encodes its own messages. `TestKeeperReadsTheExpiryThatTheClientSends` has the client's. No test waits the ten minutes |
| `TestLIO` accepted any error for a device that stores nothing | Too weak, as in 0.4.0. A failed login no longer passes |
| libvirt's tests hide `/dev/kvm` | Sound: their domains use TCG, and no assertion changed. With current hypervisors they have 1 GiB of memory, which avoids the known issue of a small save |
| `make_primary`; `slow_replica_delays_flushes` delays the secondary | Sound. A slow primary now hands over, which `TestSlowPrimaryHandsOverButStaysInSyncWithoutASlot` shows. `TestOverloadEvictsNobody` forbids a needless handover |
| `TestSearchRunsItsStepsOnOneCluster` | Sound. The former test required a completion within 500 ms of a real clock |
| `TestLogShrinksForAFirstWriteOnAFullDisk` | Sound. It required 14 segments after 15, and now 15 after 16 |
| `TestDrainBacksOffFromACorruptBlock`, `TestStalledLogDoesNotGetAPromptHolderFenced`, `TestDisplacementWaitsForTheReplayOfALiveHolder`, the lease tests of `nfsd` | Sound. Each keeps its bound relative to the time that has passed, or to its lease |
| `TestNewRingsAdmitNoOutdatedVhostUserSave` | Sound. The restored guest has no earlier write to report, and its next one must fail |
| `TestRefusedMigrationLeavesTheGuestOnItsSource` (088627a) | Sound. The former test needed a refusal that its workload does not ensure. This one requires the source's refusal, its next save, and the rejected write on a later destination. Both guests have one agent; `TestUnorderedRingsMigrateSafelyOnFullDisks` requires a refusal between hosts |

### The changes that came with its fixes

The same reviewer read them by their diffs.

| Test or change | Verdict |
|---|---|
| Restores of a backup from before the archive pass `--discard-later-changes` | Sound. The flag accepts only the loss of later extents, `restore_later_test.go` requires the refusal without it, and the data checks are unchanged |
| `TestProcessCannotReconnectToAnotherImageOfTheSameName` deletes by force; `TestFileLivesUntilLastLinkAndOpenAreGone` opens anonymously | Sound. An idle user now keeps its image, and neither test is about that |
| Three scripts restart the agent with SIGKILL | Sound. A handover had removed their trigger, and the `handover_*` scripts have SIGTERM |
| `unplugged_reader_keeps_resized_image_in_use` no longer requires the reconnection | Sound. That was its cause, and the deletion must still succeed |
| `testRevokedWriterCannotUseItsSuccessorsLayout`, `earlier_release_restores_other_images_data`, the ring's sectors with CRC trailers, the upgrades from 0.4.0 | Stricter. Each adds an assertion or a case |
| The checker imports `crctrailer` | Sound. That only shapes test data, and no node's code uses it |
| `revert_exposes_archive_area` makes 12 attempts instead of 4 | Its check of the data is unchanged, but it is weak. Its set-up depends on sleeps, and it also repeats an attempt whose cluster has not become healthy. No deterministic test covers its fix |
| `kill_exposes_other_images_sector_with_equal_crc` is in neither list | It needs about 20,000 pauses. Only `TestChecksumTellsVersionsWithEqualCRCApart` guards its fix in CI |

The other changes add cases, or follow signatures and version numbers.
