# A saved guest was refused after starts that another disk had failed (open)

**Found by** one failure of `TestRestoreIsRefusedOnAReplacedDiskWithoutAnAttachment` under the race detector, beside a second run of CI.

**How it showed.** The test starts QEMUs in quick succession, and most exit at once because their NBD disk is refused. One of those had attached the vhost-user disk for 39 ms.
From then on every open of that disk failed, also that of the restore which should have passed. The log's rate limit hid the reason. No data was lost.

**Cause.** Unknown. The next QEMU's open may have overlapped that attachment's end, and lost its handoff.

**Attempts.** 60 further runs under the race detector passed. So did 11 with delays of up to 150 ms: after the open, before the record of the handoff, or around the open of a QEMU that had exited.
A delayed `publishDisks` was not tried.
