# A unit that booted without its disk failed guests' requests

**Found by** a model tester of the suspected faults.

**Symptom.** A guest got EIO during the quarantine, and its ext4 stayed read-only after the disk had returned.

**Cause.** The servers reported a quarantine as a permanent error, although its usual cause is a disk that is not mounted.

**Fix.** Hosts get a delay status, as for a unit that is down. The change is in the servers, so it covers Linux hosts and earlier agents too. The wait
ends with the right disk, or with `image delete --force`. The operator's tools still get the error.

**Test.** `TestUnsyncedWritesOutlastAQuarantine`, which expected the errors before, and `TestQuarantinedUnitIsGivenUpWhileGuestsWaitForIt`.

**Cost.** The guests of a unit whose disk is really lost wait until the operator gives it up.

**Rejected, and what remains.** No timeout can tell a late disk from a lost one.
