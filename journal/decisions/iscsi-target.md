# The unit's command path

A unit must run about 190,000 writes a second from 220 connections, in batches of 8 writes and a flush. Each connection's
goroutine reads what its socket holds, runs the commands from the receive buffer, and answers in one write. It borrows
that buffer only while the socket has data, so idle connections hold none.

All figures are from an 8-core AMD EPYC virtual machine with unit files on tmpfs, at a quarter of the Curlew shape, in alternating runs:

```sh
fencefs bench --workload curlew-saturation --dir /dev/shm/b --set hosts=55 --set units=4 --set images=1000 \
  --set allocations_per_minute=2500 --set duration_s=8 --set warmup_s=2
```

The open-loop rows use `--workload curlew-peak --set rate_ops_per_s=375000`.

## A goroutine per connection, or an event loop per core

The event loop (commit dc087d2, removed by the next one) took each socket away from Go's poller after login, and served it from a locked thread with its own epoll instance.

| | Goroutines | Event loops |
|---|---|---|
| Closed loop, thousand saved writes/s | 866, 473, 803 | 797, 725, 770 |
| Closed loop, unit CPU per write (µs) | 2.93, 3.41, 3.13 | 3.45, 3.72, 3.52 |
| Open loop, sync p99 (ms) | 7.1, 730, 15.5 | 16.8, 7.7, 22.3 |
| Open loop, unit CPU per write (µs) | 6.83, 5.47, 6.10 | 6.92, 6.75, 6.35 |

The two bad goroutine runs were consecutive, and the first used only 5 of the 8 cores. Interference from outside the virtual
machine is likely but was not proven. A first comparison, on a 32-core machine that other work overloaded, favoured the loops by 8-59%;
its runs of the same binary differed by a factor of two, so it was discarded.

Goroutines won: less CPU in all six pairs, and the better median rate. The scheduler is only about 3% of a unit's profile, so a loop has little
to save. They are also safer: in a loop, one command that waits for a disk, a mirror or a full socket stalls every other session, the leader's preempt included.

## One response per batch when the flush has to wait

With a mirror or a disk, the writes of a batch finish before its flush, and were answered first. That doubled the unit's socket writes and the
host's wake-ups, for statuses that a host can do nothing with until the flush returns. They now wait for it, unless a read, a ping or an R2T is queued too.

| `--unit-replicas 2 --set duration_s=5` | Two responses | One response |
|---|---|---|
| Thousand saved writes/s | 204, 216, 253 | 293, 228, 254 |
| Host CPU per write (µs) | 13.7, 13.4, 11.1 | 8.5, 11.7, 10.3 |
