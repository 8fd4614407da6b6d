# Limits of an image's I/O

**Problem.** libvirt cannot throttle a vhost-user disk, and its limits do not follow an image. Commit b41ff8f had two totals and one queue.

| Question | Options | Choice |
|---|---|---|
| Where requests wait | Before the agent's guards; or below them, just above the client | Below. The guards of resent writes and block jobs rely on the order of submission, and to them a throttle there is only a slow client. The check of a refused guest runs at the release |
| Queues | One, as in b41ff8f; or one for reads and one for modifications | Two, or a limit on writes would delay reads. Concurrent reads and writes have no order to keep. Flushes bypass both |
| Algorithm | `x/time/rate`; or the generic cell rate algorithm | The latter. A token bucket refuses a request above its size, and its reservations cannot follow a live change |
| A burst's length | QEMU's bucket of rate × length, which lasts longer because it leaks; or (burst rate - rate) × length | The latter: it lasts as long as the flag says |
| A ring's stop | Wait; release; or release and charge | Release and charge, so a migration is quick, and a guest gains nothing by resetting its device |
| Whose allowance | The image's on a host; or each attachment's | Each attachment's, so that a backup on the same host does not starve the guest |
| The stored form | 18 fields in each file; or a pointer | A pointer, since most files have none and files are copied often. The command and the wire carry names, which stay valid if more are added |

Without a limit, a batch of requests costs one atomic load. An NBD attachment makes one more call at its open, in the background, and one a minute.

## Counters that outlast an attachment

A file on each host would need a collector, and would be lost with that host. So each agent sends its increments to the servers, every 10 s, at each close and at its exit. A report has a random reporter and a sequence number, and is repeated
unchanged, so a failover counts it once. That is at most one small Raft entry per busy host and interval: 22 a second for Curlew. Counters in the runtime directory would also cover a killed agent's last 10 s; we left that out, since it errs in the tenant's favor.

## An independent test

A model tester ran these on real processes, with mirrored `ring` units on tmpfs, on a busy VM.

| Case | Result |
|---|---|
| fio over NBD for 6 s: 200 to 500 requests/s, 8 MiB/s, both kinds together, a burst | Within 0.6%. Each live change held from its first second |
| `dd` in a booted vhost-user guest at 100 and 300 requests/s | Within 0.3% |
| Throttled writes through an agent's kill or SIGTERM, a snapshot, two live migrations and a killed QEMU, on both interfaces and on a shared image | All data was right. A killed QEMU's images were free after 0.9 s |
| A GPT with 4,096-byte sectors, as a clone and after those migrations | The guest had its partition |
| A cluster below version 7 | Limits and a sector size are refused with the cause. An upgraded agent reports its earlier requests at version 7 |
| A change just after an election | It was not applied for a minute: the agent had no back channel yet. The leader now repeats its report |
| `export-diff` and `import-diff` | The restored image had 512-byte sectors, which no command can change, so its guest had no partitions. The stream now carries the size |
| `usage` with a unit down | Every image with layers lacked its snapshot bytes. Now only those of that unit do |
| 22 throttled NBD guests with 16 reads of 1 MiB each | A neighbor's reads of 1 MiB fell from 1,127 to 566 MiB/s, in one run. Avoiding that needs the throttle before the NBD server takes a request's memory. Not built |
