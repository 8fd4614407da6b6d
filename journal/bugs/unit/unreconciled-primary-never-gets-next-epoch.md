# A pair stayed down after its secondary failed during the primary's reconciliation

Found while explaining why random fault runs of the first record replication made no progress: 2 of 24 runs hung. Release 0.3.0 has it too.

**Symptom.** The primary's disk is slow for a few seconds while a replica is added, and that replica then fails. The unit was still down 60 s after every fault had ended, in 2 of 2 runs.

**Cause.** A primary serves from the moment it takes its role, but reports its term as reconciled only after it has saved its state and the secondary has confirmed that.
If the pair synchronizes during the save and the secondary is then lost, the confirmation waits for the next epoch. The leader took `ReconciledTerm` 0 for a restart, and
withheld that epoch until the hosts had reported their receipts. Each status of a serving process extends that deadline, so it never passed.

**Fix.** A process that serves has not restarted (6c42810). No run of 43 hung that way afterwards.

**Wrong guess.** The hang first showed with three replicas, and was blamed on the new replication, which was withdrawn partly for it.

**Test.** `TestPrimaryThatWasNeverReconciledGetsTheNextEpoch` in `test/faults` hangs the primary's disk for the same steps. Without the condition it failed in 2 of 2 runs.
