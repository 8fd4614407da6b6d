# Partial partitions

A leader that hosts could not reach stayed the leader, and a path that dropped only jumbo frames hung writes. Both
lasted as long as the fault (40 and 45 s in the reproductions), with a healthy status.

## Relay, or move the leader

| Option | Verdict |
|---|---|
| Move the leadership to the best-connected server | Not built. With two cuts, no server may reach everyone; one host's link would disturb all hosts; and it can flap |
| Followers forward RPCs | Not built. The leader would trust a follower for the host's identity, and units would gain nothing |
| Followers carry the TCP stream | Chosen. One dialer serves NFS, unit control and iSCSI, and no safety rule changes |

A relay is tried only when the direct dial is late, never for a late TLS handshake. Otherwise a leader that is busy
with a thousand handshakes would get each of them three times.

## Large packets

Logins and pings are small, so every failure detector passed. `tcp_mtu_probing` is a setting of the machine, and
the MSS of an open socket cannot be lowered. So a dial has one full segment echoed, and clamps the MSS if only smaller
ones return. That costs a second connection and three round trips per dial. Third-party targets are not probed.

The wrong guess was that clamping always works: the reproduction still stalled for 45 s. Its filter sees packets before
segmentation offload splits them, so small segments look large. Such a dial now fails, and the path counts as cut.

## Results

One run each: a network namespace per node on one 32-core machine under other load, data on its disk, a 25 s fault.
Two NBD guests wrote 64 KiB with FUA, one to new extents. No write failed or was lost. `go test ./test/network` has such cuts, without time limits.

| Fault | Longest stall | Fences |
|---|---|---|
| Leader from hosts: both ways; one way | 1.0 s; 1.1 s | 0 |
| Leader from both replicas; from the primary | 0.2 s; 0.4 s | 0 |
| Leader from a follower, the primary and the host | 1.3 s | 0 |
| Primary from secondary, one way | 1.3 s | 0 |
| Host from primary | 2.5 s | 1 |
| Large packets of the leader; host; secondary; primary | 0.2 s; 1.5 s; 1.5 s; 2.8 s | 0 |
| Large packets of the primary, before segmentation | **6.1 s** (6.3 s in the reproduction) | 1 |

The target was 5 s and no fence. A host that falls back to the server retires its own key, which is a fence. In the last
row the host's, the leader's and the promotion's timeouts run one after another; a periodic probe by the leader should overlap them.
