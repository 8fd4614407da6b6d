# An agent restart during a ring stop hung the disk

Found by a model tester of guests.

## Symptom

A guest rebooted during a unit outage, and the agent was restarted. The guest did not boot after the outage.

## Cause

The reply to `GET_VRING_BASE` waited for the drain and the sync. The message had been read and the keeper did not hold the connection, so QEMU lost it while stopping.

## Fix

The keeper holds the connection from the first message of a stop. Such a message is only peeked at until its work is done, so the next agent answers it. The same
holds for the first message of a start, behind which a destination waits for its source.

## Test

`TestVhostUserGuestSurvivesARestartWhileItsRingsStop` in `test/agent`.

## Cost and rejected options

If the stop was interrupted before its sync, the next agent cannot vouch for it, and the guest must run again before it migrates. A SIGKILL between the two system calls that
consume the message and send the reply leaves QEMU waiting.
