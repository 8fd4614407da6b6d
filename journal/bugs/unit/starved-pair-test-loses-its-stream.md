# A starved test of a pair loses its stream

A run of CI under the race detector, at a load of 200, showed it once.

**Symptom.** `TestRepairRejectsAnOutdatedCopyWithTheSameCRC` waited in vain for a synchronized pair, after "the peer has sent nothing for 1.2s".

**Cause.** The primary ends a silent stream, and then waits for the leader's next epoch. The tests of package `mirror` have no leader, so any starvation of 1.2 s failed them, although none is about silence.

**Fix.** Their replicas set `IgnoresSilence`. No assertion has changed.

**Test.** A second model checked that other tests still fail without the detection of silence, and without heartbeats.

The pairs of package `unit` had the same cause: at a load of 900 under the race detector, one seed of `TestPairMatchesItsModel` and three cases of `TestTwoDamagedTablesOfTheRingLoseNothing` failed.
Some of those tests need the detection, so their replicas ignore silence only while neither is partitioned.
