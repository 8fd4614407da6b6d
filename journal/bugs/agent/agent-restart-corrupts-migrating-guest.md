# An agent restart corrupted a migrating guest's memory

Found by a model tester of guests.

## Symptom

The source's agent restarted, or died, during the precopy of a vhost-user guest. On the destination, about 24,000 of 24,576 blocks that the guest had read had the buffer's earlier content.

## Cause

QEMU discards the unread part of the dirty log when the connection closes (`vhost_user_async_close` clears `started`, so `vhost_sync_dirty_bitmap` returns early).
The next agent marked only what it wrote itself, and a destination started beside a silent source.

## Fix

A connection that starts its rings with logging already on marks all guest memory. For an agent that is down at the switchover, the destination asks the holder for its
record of the stop (`GET_FINGERPRINT`) while QEMU's `cont` waits, and is revoked without one. A next agent trusts that record only if the connection outlasted the stop.

A revocation alone would leave no copy under libvirt: `cont` succeeds whatever the back end does, and libvirt then kills the source. So the agent kills
the QEMU of such a domain before it answers, and libvirt resumes the source.

## Test

`TestDirtyLogHasEveryWrittenPage` in `internal/vhostuser`; `TestVhostUserDestinationNeedsTheSourcesAgent` and `TestLibvirtResumesTheSourceOfARefusedDestination` in `test/agent`;
`TestVhostUserMigrationSurvivesFaults` in `test/migration`. The second and the last used to expect the unsafe success. They now expect the refusal, and a source that resumes.

## Cost and rejected options

A restart sends all memory again. A switchover with a dead agent now fails after `lease_time`, and every other one has one more query. A guest whose source host dies between
the switchover and `cont` must be booted afresh. The service needs `CAP_KILL`.

Letting `keep-connections` hold the connection until QEMU has read the log was rejected: the destination could not tell that from a host where both processes were killed.

The first libvirt test killed the agent as the migration began, and the source's QEMU exited. By its source, `vhost_log_global_start` aborts if the back end
fails in that exchange. The back end cannot prevent that, and the test now kills it after the first pages.

A loop of migrations then showed a false refusal, once in ten: the source's QEMU had exited, and its restarted agent reported that before it had reopened the image
and recorded the stop. An attachment with a recorded stop now counts as live until it has resumed (`TestExitOfAStoppedGuestIsReportedOnlyOnceItsAttachmentHasResumed`).

## A source agent of 0.3.0~pre1

Such an agent neither marks all memory nor records a stop, and was trusted so that guests could leave its host. With `--old-agent`, 23,827 blocks were still wrong.
From cluster version 5, the servers mark the destinations of a holder that such a client resumes, and refuse their start (`TestRestartOfAnOldSourceMarksItsDestination`).
A restart between the switchover and the start is refused too, since nothing tells it apart.
[Two](late-restart-of-old-source-corrupts-guest.md) [later](old-source-restart-kills-intact-guest.md) entries correct this check. A destination agent of 0.3.0~pre1 does not ask, and stays unprotected.
