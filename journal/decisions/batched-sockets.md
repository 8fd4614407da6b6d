# One socket write per batch, on the caller's thread

An unbatched 4 KiB write costs about 45 µs of the machine on loopback, and the peak allows 21 µs. The initiator and the NBD
server were therefore batched from their first commit: the caller enqueues, and one `sendmsg` carries headers and payloads without a
copy. It is tried on the caller's goroutine without waiting; only what the socket does not take goes to a background goroutine.
A dedicated writer goroutine would be simpler, but costs a wake-up per batch. We did not build that variant.

## Raw system calls

We expected Go's ordinary system call path to dominate, because it wakes the runtime's monitor thread in each of 236 mostly idle
processes. `internal/rawsocket` avoids it. To check, we replaced only `RawSyscall` by `Syscall` in that package.

Quiet 8-vCPU VM, tmpfs, 55 hosts, 4 units, 1,000 images, `working_set_mib=1`, 6 s, three alternating runs:

| | Raw | Ordinary |
|---|---|---|
| Saturation, k writes/s | 748, 889, 854 | 752, 805, 898 |
| Saturation, sync p99 ms | 55, 49, 53 | 78, 84, 78 |
| 250 k writes/s, sync p99 ms | 24.9, 6.4, 5.8 | 28.6, 34.6, 15.1 |
| 250 k writes/s, host and unit CPU µs per write | 24.4, 21.8, 20.6 | 25.5, 25.2, 23.6 |

The guess was wrong for throughput: there is no difference. Raw calls stay for the tail, which was shorter in all six pairs, and
for about 10% less CPU in an open loop.

## Peers on the same generator

Our generator sends a batch in one socket write to a peer too. That made nbdkit much faster than it is under libnbd or fio: 2.1 M
writes/s on 32 deep queues. It also exposes a stall of qemu-nbd over TCP, which reaches only 3 k writes/s when each image waits for its
sync. That is 40 ms per batch, and suggests Nagle's algorithm against delayed acknowledgements. fio does not trigger it, so the fio
suite is the fair comparison with qemu-nbd.
