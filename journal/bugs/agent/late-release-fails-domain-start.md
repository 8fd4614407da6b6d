# An abandoned release failed the domain's next start

Found by a model tester of the connectors.

**How it showed.** The agent was paused during `virsh destroy` and `virsh start`. The start failed in 6 of 10 attempts, because its image "was detached".

**Cause.** The hook gives up on a release after 3 s, but the call stays in the control socket. The agent then ran both calls in any order.

**Fix.** Each report has its time on the host's monotonic clock. The agent applies a domain's reports one at a time, and drops one that is older than the last.
Dropping every call whose client has gone was rejected: the agent learns that only after it has started the call.

**Cost.** About 150 bytes per domain, until the agent restarts.

**Test.** `TestLateReleaseKeepsTheSocketsOfTheNextStart`.
