# A key could have a stamp slot, and still write without stamps

Suspected by a model tester, and found by reading. It was not reproduced with a target.

**Symptom.** During the rise to cluster version 8, a rollback of a third-party target could hide a host's last second of saved writes.

**Cause.** The assignment of a slot keeps its key among the unstamped writers until the leader's next stamp, so the suspected second before it was covered.
But the client asked for the slot while its session without stamps was still open. If the reply was lost, that session continued for 5 s, or through a server outage.

**Fix.** The client only asks whether slots exist, closes the session, and then requests its slot.

**Cost.** One more request per session, once.

**Test.** `TestStampSlotIsRequestedOnlyAfterTheUnstampedSessionHasEnded`.
