# The status was healthy right after a replica had lost its disk

Found by one failure of `TestRingPairEntersRecordReplicationAtTheRiseWithoutAFullCopy`, which reported a full copy. The first guess was the archive or the layer area, which both start at the rise.
The log showed that the rise had copied 8 KiB. The 64 MiB were the first copy to an emptied replica, which the test had taken for finished.

## Cause

The leader answered from its last poll, and a replica counts as up for 1.2 s after its last answer. So a script that restarted a replica and waited for a healthy status could go on to its peer at once.

## Fix

Before it reports a healthy cluster, the leader asks every replica. One that refuses the connection, is stopping, has no role, has lost its secondary or is resynchronizing makes the status degraded.
A stricter `/readyz` would have worked under a leader of 0.3.0 too, but a new unit would not be ready before `unit add`, which breaks existing scripts.

## Test

`TestStatusIsNotHealthyRightAfterAReplicaHasLostItsDisk` in `test/faults`. The upgrade test runs a leader of 0.3.0, so it waits for the replica's new epoch instead.

## Cost

One request per replica for each healthy status. A replica that is silent for 300 ms keeps the state of its last poll.
