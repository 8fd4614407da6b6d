# Waiting reads stalled a vhost-user guest in a server outage

It was left over from the [fix for first writes](first-writes-stall-vhost-reads-without-servers.md). Twenty reads of 4 MiB that waited for a server stopped the read of a committed block.

**Cause.** They used up the device's 64 MiB, although they were in no unit's queue.

**Fix.** Once the limit has been exhausted for 1 s, the reads that the client reports as blocked do not count. Without that delay, ordinary cache misses would bypass the limit.

**Test.** `TestReadPassesReadsThatWaitForAServer` in `internal/vhostuser`.

**Cost.** When the outage ends, up to 256 reads reach their unit at once, and delay the host's other images once.

**Still open** with huge pages. Each such request has a copy in the agent, and 256 of them could take 8 GiB.
