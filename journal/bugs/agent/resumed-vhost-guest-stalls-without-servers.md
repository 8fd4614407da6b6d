# A resumed vhost-user guest stalled in a server outage

A model tester of the connectors found it. After a pause and a resume, one first write stopped the ring's later reads.

**Cause.** Stopped rings complete in order until a server says that there is no destination.

**Fix.** The agent remembers that answer until it is asked for a handoff, without which no destination is admitted.

**Test.** `TestResumedVhostUserGuestReordersWithoutServers`.

**Cost.** None. If the outage begins during a migration, the order is still needed, and stays.
