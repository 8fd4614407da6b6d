# Hosts that fill a unit's registrations lock out the next leader

Found by a model tester of the core.

**How it showed.** 8,000 idle Go clients on 64 hosts, each within its limits, and then a failover. The unit left service and stayed out.

**Cause.** A leader registers its key before it preempts its predecessor's, and the table had no entry for it.

**Fix.** Only a server may use 128 entries beyond the limit. READ KEYS can still list them all.
Evicting older leaders' keys instead was rejected: a waiting host could take the freed entries first.

**Cost.** None. A third-party target has its own limit, in which nothing can be reserved.

**Test.** `TestLeaderRegistersInAFullTable`.
