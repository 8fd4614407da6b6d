# A rebooted secondary on an old disk overwrote its primary

**Found by** a model tester of the units.

**Symptom.** After a power loss the secondary booted first, on an old disk. It was promoted, and then overwrote the primary's saved writes.

**Cause.** A rebooted primary waited for its silent secondary, but not the other way round. The hosts' receipts had no part in a promotion.

**Fix.** A secondary replaces a silent primary only if its runtime directory proves it current. One without that proof must also contain every host's
receipt, after the hosts have had time to report. `recover` names the wait and its remedy.

**Test.** `TestRebootedSecondaryWaitsForItsSilentPrimary`, `TestPlanReplicaSet`.

**Cost.** If both machines reboot and the primary's never returns, I/O waits until the operator removes that replica.

**Rejected, and what remains.** Refusing to overwrite a peer whose counter lies in the new primary's gap would block ordinary failovers: a primary's
store is often one unacknowledged flush ahead.
