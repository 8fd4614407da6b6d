# The rise to version 8 stalled an idle guest while no server answered

A model tester found it in the CHAP secrets for each unit.

**Symptom.** A host sent a unit nothing between the rise to cluster version 8 and an outage of all servers. Its reads of fetched, committed extents then waited, and the unit logged `wrong CHAP_R`.

**Cause.** `getHostUnitLogin` changed each host's secrets at the rise, and the units closed its sessions. A client fetches the new secret only at its next login.

**Fix.** The rise marks each host that has a client. It keeps its secret until it confirms a client while it has no other. A secret for each key was rejected, since a unit has one for each initiator name.

**Cost.** Such a host's secret is valid on every unit until its next restart, as in 0.4.0.

**Test.** `TestHostKeepsItsSharedSecretUntilItsClientsHaveEnded`, and the script `version_rise_stalls_idle_guest_without_servers`.
