# A saved guest was refused after a start that another disk had failed

**Found by** one failure of `TestRestoreIsRefusedOnAReplacedDiskWithoutAnAttachment` under the race detector, beside a second run of CI.

**How it showed.** The test starts QEMUs in quick succession, and most exit at once because their NBD disk is refused. One of those had attached the vhost-user disk for 39 ms.
From then on every open of that disk failed, also that of the restore which should have passed. The log's rate limit hid the reason. No data was lost.

**Cause.** Linux frees a process's memory, and with it `/proc/PID/cmdline`, before it closes its descriptors. For QEMU 7.2 that interval was 2.9-5.3 ms in 8 of 8 exits.
An agent that accepted the connection then read an empty command line, or a truncated one. It took the process for a booting guest without a UUID, whose open took the image and erased the handoff.

**Attempts.** 60 further runs passed, and so did 11 with delays after the open, before the record of the handoff, or around the open of a QEMU that had exited. None delayed the read of the command line.

**Fix.** `readCommandLine` fails unless the process still has its memory after the read. The log now has a burst of 16 refusals, instead of one in 10 s.

**Cost.** One system call for each read of a command line.

**Test.** `TestExitingProcessKeepsASavedGuestsHandoff` in `test/agent`. Without the fix the agent logs the same lines as in that failure.
