# Many hosts near their limits exhaust a server's memory

Known from the design.

**How it showed.** It was not run. Each limit was per host, so 220 hosts could create 115 M files, which every server keeps in memory and loads again at each start.

**Cause.** Nothing bounded the sum over the hosts.

**Fix.** From cluster version 8, each resource that takes memory has a [limit per cluster](../../../docs/limits.md#per-cluster). At that limit a host may have 1/64 of its own.
A plain refusal would have let 16 hosts keep all others from opening an image. One factor for all resources did not fit either: 16 host limits of slots are the sessions of only 2,048 agents.

**Cost.** A cluster whose hosts have created more than 8 M files gets `ENOSPC` for further ones. The check reads a sum that was kept already.

**Still open.** Running requests and unsent replies are bounded only per host. A shared budget that blocks would let the requests that wait for one unit delay every host's heartbeat.

**Test.** `TestClusterLimitReducesTheLimitOfEachHost`.
