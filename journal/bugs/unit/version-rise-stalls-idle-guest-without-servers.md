# The rise to version 8 stalls an idle guest while no server answers (open)

A model tester found it in the CHAP secrets for each unit.

**Trigger.** A host sends a unit nothing between the rise to cluster version 8 and an outage of all servers.

**Symptom.** Reads of fetched, committed extents wait for a server. The unit logs `wrong CHAP_R`.

**Cause.** `getHostUnitLogin` changes each host's secrets at the rise, and the units close its sessions. A client fetches the new secret only at its next login.

**Test.** The script `version_rise_stalls_idle_guest_without_servers`.
