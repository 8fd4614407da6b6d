# Overload

## Problem

With no fault, a burst from 96 hosts made hosts replay. A session's goroutine both reads the socket and waits for the store, and a ping is behind the host's data in that socket.
A goroutine dump 25 s into the burst had 95 sessions that waited for the store's record lock, and 51 logins that waited for those sessions to drain. Each login was given up after 1.2 s.

## Options

| Option | Result |
|---|---|
| Longer timeouts | Rejected: a dead unit is noticed later, and a larger burst exceeds any value |
| A second goroutine that reads ahead to the ping | Rejected: it must buffer all data before the ping, which removes the back pressure, and adds a thread switch to each batch |
| A second connection for pings | Rejected: it proves nothing about the first, and hosts of 0.4.0 would not use it |
| TASK SET FULL, or a small command window | Rejected: a refused write reorders a session's commands, and one command in the store already blocks the reader |
| **Unsolicited NOP-In while the session is in the device** | Chosen. Every initiator counts it as a sign of life, also that of 0.4.0. It costs two atomic stores for each batch |

A login has no NOP-In, so it gets empty responses with the C bit. Those without the T bit would have met the limit of eight round trips in 0.4.0.
Each round asks again whether the unit would redirect a login, or a deposed primary would hold its hosts.

Keepalives alone leave every session in the store, where each gets an equal share. A write of 1 MiB then holds its nexus for hosts × 1 MiB ÷ rate, and a preempt or a login waits for that.
So large batches are admitted 16 at a time. One queue for all sizes would put a small write behind every host's large one.

The client's rule that an authenticated login never costs the key stays, for units of 0.4.0 and third-party targets.

## Results

These are from a VM of 32 cores that ran nothing else. Each replica has an emulated disk in memory that sleeps for 80 MB/s, as in the script `write_burst_from_many_hosts_causes_replay_storm`.
220 guests each write 4 MiB and flush. Every fourth host has another guest on an idle pair, which saves 4 KiB five times a second, and one more makes first writes there.

| | Before, one run | After, two runs | The same guests on 8 hosts, beside those |
|---|---|---|---|
| Bursts saved | 88 in 50 s | 220 in 41.3 s; 39.4 s | 220 in 40.0 s; 38.1 s |
| Replays; fences | 2,870; 0 | 0; 0 | 0 replays |
| Bytes that the store wrote for each offered one | 2.6 by then | 1.84; 1.82 | 1.80 |
| The idle pair's p99 before and during the burst, ms | 17.7 to 35.7 | 7.6 to 11.7; 8.2 to 11.2 | |
| That of its first writes (55 samples before) | 16.7 to 38.7 | 10.9 to 20.0; 12.3 to 18.1 | |

So 220 hosts get 97% of the rate of 8. On that VM's disk, `bench --workload curlew-unit --interface vhost-user --unit-replicas 2` saved 139,000 and 175,000 writes/s in a closed loop (8 s after 4 s).
Offered twice that for 10 s, it saved 157,000 and 172,000, with no replay, fence or new epoch. The old code was not run under that load.

On a busy machine, 96 hosts of 0.4.0 saved the script's burst in 40 s on upgraded `log` units, with no replay. Three leader failures during a burst caused no new epoch.
A primary that was paused during one was replaced as usual, and each host replayed once.

**Cost.** 48 hosts that write 1 MiB at depth 4 to a pair on that disk, for 6 s, in alternating runs, saved 1,272, 1,277 and 1,208 MiB/s before, and 1,237, 1,215 and 1,167 after: 3-5% less.
The p99 of a write fell from 285-294 ms to 214-233 ms, and its median rose from 8-10 ms to 34-37 ms. Admission and the ring's step limit were not timed apart.

## What remains

- **The burst still takes the ring 2.7 times the disk's time for its bytes.** That, and the replays, is why the script saved so few bursts in 120 s. The log of an import stops at 256 MiB on a small file system,
  and each further block is written, read and written again. The `log` engine needed 40 s where the ring needed 100.
- The queues of the store and of the mirror stream are bounded in bytes, not in time. At 40 MB/s a small sync on the overloaded unit took 2 s, a fence 4 s and a new host's first save 8 s.
  At 3 MB/s the pair stayed in sync, with flushes of 7.6 s. By extrapolation, below about 2 MB/s it meets the 8 s of a hung disk or the 15 s of the stream.
- A secondary whose ring takes no record for 15 s is dropped even while it destages. No run showed that.
