# One event loop for the agent's sockets and rings

## Problem

Through NBD, generator and agent took 127-141 µs a write at 100,000 writes/s, and a bare probe 35-38. The profile was flat, apart
from context switches: 2.5-3.4 for each write. After each one the caches are cold, so a wake-up costs 30-55 µs on these VMs, whatever it does.
Three causes were in Go's poller and scheduler:

- The poller registers every socket for EPOLLOUT. A Unix socket raises that whenever its peer reads, so a request woke each side twice.
- Every wake-up ended with a read that returned EAGAIN.
- With many processors, each further ready goroutine, and each `go` that delayed a socket write, woke another thread. The benchmark
  hid this, because 220 agents get one processor each. A real hypervisor's agent has them all.

## Options

| Option | Outcome |
|---|---|
| A thread that blocks in a raw `epoll_wait`, as the probe does | Not built. It keeps its processor, so with one processor it starves heartbeats and steps |
| The same with an ordinary system call | Not built. The runtime's monitor thread then polls every 20 µs and takes the processor away |
| Rewrite the NBD and iSCSI parsers as state machines | Not needed: see below |
| An epoll set of our own, inside Go's poller | Chosen. It costs one more `epoll_wait` for each wake-up |

A connection keeps its goroutine and its blocking parser. When its buffer is empty, it lends the parser to the loop, which runs it only
on complete messages that cannot block. A large message, a full buffer, a lack of memory or an error goes back to the goroutine.
While handlers need most of a core, the loop starts each on a goroutine, so an agent is not limited to one core.

## What each change gained

All units are mirrored and on tmpfs, on 32-vCPU EPYC VMs. Semicolons separate runs. The first table is from a **heavily loaded** machine,
with one run for each cell: trust its counts more than its times.

| Change | Load | Before | After |
|---|---|---|---|
| The agent on the loop | 22 hosts, 30,000 writes/s: agent's switches and µs for each write | 1.14, 70 | 0.79, 64 |
| The same, and the generator's NBD client too | One agent with 32 processors, 18 images, 6,800 writes/s: switches a second, and cores | 12,800, 0.52 | 3,400, 0.27 |
| Silence checks of all sessions at the same instants | One agent, 1,400 writes/s: the monitor thread's wake-ups a second | 70 | 31; no measurable CPU gain |

Moving the generator's client is a correction of the measurement, and no gain of the product: QEMU never had those wake-ups. Peers get it too.
On a quiet machine, `curlew-peak --interface nbd` at 150,000 writes/s, in-place engine, hosts' µs for each write:

| | With 16-21% of the CPU stolen | With none stolen |
|---|--:|--:|
| ae63efc | 115 | 108 |
| Before the loop | 114 | 111 |
| The agent on the loop | 108 | |
| The generator too, with its timerfd, and the aligned checks | | 98 |

So the loop saves about 5% where agents have one processor, and far more where they have many. We had expected a third.

One hypervisor with `GOMAXPROCS=32` on a quiet machine, closed loop, 1.5 s runs. The new columns include that day's changes to the units and the generator:

| Requests a second (hosts' µs for each) | ae63efc, NBD | NBD | vhost-user |
|---|---|---|---|
| Depth 1, a flush after each write | 1,845; 1,745; 1,693 | 1,877; 1,913; 1,723 | 2,275; 2,065; 2,193 |
| Its write and its flush, p50 ms | 0.08, 0.44-0.49 | 0.12, 0.39-0.45 | 0.08-0.09, 0.36-0.39 |
| 8 images, depth 32, 4 KiB writes | 67,789; 69,521 (60) | 71,022; 77,275 (33) | |
| 64 KiB reads | 20,698; 21,990 (175) | 18,761; 19,413 (149) | |
| 1 MiB writes | 2,528; 2,510 (2,470) | 2,321; 2,198 (2,030) | |

Large requests cost 15% less CPU, but their closed-loop rate fell by about 10%. On the loaded machine, three runs each could not repeat that
(1 MiB writes: 2,828-3,495 on ae63efc, 3,838-4,697 now), nor separate a parallel threshold of 40% from the 75% that we kept (3,011-4,488).
There, depth 1 was slower than on ae63efc: 1,239-1,363 against 1,542-1,828, and 1,597-1,683 with 40%. That needs a quiet machine.

## What did not pay

| Attempt | Without | With |
|---|---|---|
| Huge pages for the agent's code (`MADV_COLLAPSE`; both sides ran at once): agent µs | 40.6 | 40.1 |
| For its heap too | 35.0 | 33.7 |
| A hold timeout of 1 s, so that slow images' writes travel with their flush: agent and unit µs at 350,000/s | 24.7, 33.6; 25.7, 30.6 | 24.6, 30.4; 25.0, 30.3 |
| The same: sync p99, ms | 461; 13.6 | 13.4; 13.1 |

All generators share one scheduler autogroup, while each agent has its own, and they waited eight times as long for a core. That looked like
the tail's cause, and was not. We changed the scheduling between the 1.8 s steps of one run, at 300,000 writes/s through vhost-user with the log engine.
Stolen CPU fell from about 9% in the first round to 1% in the last, and explains more than any weight. None of these throwaway patches was kept.

| Scheduling | Sync p99 by round, ms |
|---|---|
| Generators at the lowest weight, as by default | 14.4; 11.4; 8.5; 10.5 |
| Equal weights | 15.5; 11.7; 13.6; 7.5 |
| Weights by load | 14.3; 14.5; 9.4; 6.6 |
| That, and units first | 14.2; 12.1; 7.7; 7.9 |
| That, and units preempt | 34.1; 32.0; 10.7; 10.4 |
| Units first, and not pinned | 19.4; 16.1; 20.4; 13.1 |
| Nothing pinned | 1,225; 973; 990; 998 |

## Where the number stands

    fencefs bench --workload curlew-peak --find-rate --interface vhost-user --unit-replicas 2 --unit-engine log --unit-dir /dev/shm \
        --first-rate 330000 --step-duration 2s --set working_set_mib=1 --set duration_s=15 --set warmup_s=4

One search, of a build with the 1 s hold timeout, confirmed 283,000 writes/s; 330,000 gave 8.5-12.1 ms, and 314,000 once 671 ms. Through NBD the search
ended at 23,000, with a p50 of 1.4 ms and a p99 of 8-90 ms at every rate up to 67,500. The servers' logs were on a disk. We suspect its stalls, because
at such rates over 1% of the syncs commit an allocation, but did not confirm that. With `--dir /dev/shm` and the weights above, 1.8 s steps through NBD gave
4.9-5.9 ms at 200,000 and 7.6-9.3 ms at 260,000. The targets of 600,000 and 300,000 are missed.

At 350,000 writes/s through vhost-user the machine is 90% busy: a write costs the generator 21 µs, the agent 25, the replicas 30 and the servers 3.
600,000 allows 53 in all. At 400,000 the probe's generator and agent take 9 and 11 µs, with one ring for each host where real guests have one for each image.
The agent's profile is flat: the write to the unit's socket is 18%, waiting and scheduling 15%, reading the ring 7%, the eventfd 4% and the
payload's copy 4%. Most of the rest looks like first touches of an image's separate structures. Packing those, and polling busy rings on a timer, are untried.
