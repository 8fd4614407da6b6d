# A short outage of a unit fenced every healthy host

**Found by** a model tester of the project's records.

**Symptom.** After 3 s without the unit's portal, all 12 hosts had retired their keys.

**Cause.** A host that cannot log in asks whether the leader reaches the unit. The leader said yes for as long as its own session had not timed out,
which takes 5 s.

**Fix.** That answer waits while a probe or a fence has been unanswered for 0.6 s, or the primary reports a hung disk or a peer that delays logins.

**Test.** `TestUnitOutageForAllHostsRetiresNoKey`.

**Cost.** A host that alone is cut off falls back later if the unit is stalled at the same time.

**Rejected, and what remains.** Having the leader close the host's sessions, so that it keeps its key, needs two new messages and a second way to
settle commands.
