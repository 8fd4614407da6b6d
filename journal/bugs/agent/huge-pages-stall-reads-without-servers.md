# With huge pages, waiting requests stall a vhost-user guest in a server outage (open)

It was left by [the fix for ordinary pages](cache-misses-stall-vhost-guest-without-servers.md), whose author found it.

**Cause.** [Huge pages can fault](unbacked-huge-page-crashes-agent.md), so the client gets a copy of each buffer, and 64 MiB bounds the copies. Only after a request has its copy does the client know that it must wait for a server.

**Why it stays.** Exempting those copies would let one guest take 8 GiB. Copying late would need fault handling wherever the client touches a buffer, or a way to withdraw a submitted request. Neither was built.

**Test.** The script `huge_pages_stall_reads_without_servers`, as an expected failure.
