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
