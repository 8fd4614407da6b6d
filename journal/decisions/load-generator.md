# The load generator

## Problem

220 host processes share 32 cores with the cluster. Whatever the generator and the checker cost is taken from the product and
charged to it, so the goal was under 1 µs per write. And a stalled image must show in the latencies, without stalling its host.

Figures are from a 32-core EPYC VM that other work shared, with units on tmpfs.

## Cost per write

| Step | Result |
|---|---|
| A wyrand stream for each sector, one multiplication per word | 646 ns per 4 KiB write (`go test -bench RecordWrite ./internal/history`) |
| A fixed 480-byte random pattern plus the sector's hash, one addition per word | 264, 347, 355 ns. Kept: every sector still differs in every word, and DEFLATE gains nothing |
| The whole loop on a null device | 398, 557, 618 ns (`go test -bench Engine ./internal/bench/load`) |
| The same inside `curlew-saturation` at 2.6 M writes/s (`--profile`) | 18.3% of the hosts' samples, so about 1.26 of their 6.9 µs. **The goal is missed** |
| Embedding the recorder and the geometry by value, and replacing the atomic write counter by a scan at takeover | 19.2%, about 1.25 µs. No gain, so reverted |

The difference from the microbenchmark is spread over the first access to each structure, which points to cache and TLB misses: a
process runs for a few dozen writes and then loses its core. The guess that three pointer hops and one locked instruction mattered
was wrong. The largest single items are the payload (5%) and the granule table (3%).

## Queue slots

A single FIFO per host lets the backlog of one stalled image take all 64 slots, so "a stalled unit delays only its own images"
could never be observed. The first fix kept one slot for each idle image. In a simulation with four images at 1,000 reads/s, a
service time of 1 ms and one image stalled for 1 s, the 80th percentile was then still 24.6 ms instead of 1 ms: the healthy images
ran at depth 1. Now an image gets no more slots than remain free, as in a switch's shared buffer, and that percentile is 1 ms
(`TestStallIsMeasuredFromDueTimesAndSparesOtherImages`). The cost is that, in an open loop, one hot image among others gets at most
half of the depth.

That rule still failed with several stalled images on one host: together they took nearly every slot. A quarter of the slots is now kept for
images that have none.

## Who is uninvolved

`uninvolved_sync` first covered every image of a host that no event touched. A stalled or restarted unit holds images of every host, so the
figure was the length of the stall (6.8 s) and said nothing about neighbours. It now also excludes the images on a faulted unit, and those that
an event recreates. At half the shape its p99 in `host-pause-with-queued-writes` is then 20.7 ms. `sync` still counts everything.
`uninvolved_takeover` makes the same distinction, because the 3 s target holds only where the units answer.

After a migration the checker writes through the old attachment, which must be refused, and closes it. In a storm those probes cost the leader as
much as the handoffs. They now start 0.5 s later, 5 ms apart; a second model confirmed that the check is as strict. At half the shape this alone took
the storm's p99 from 356 to 182 ms. **That is a change in the measurement, and no gain in the product.**

## Getting 400 images onto a victim

At first they migrated there two seconds before the event. On a loaded machine, with a recall bug, that took 19 s and then 42 s,
and the host was "killed" as the run ended: the run passed, with a takeover of 120 ms that meant nothing. The sign was
`ordered_takeover_count` of 0. Victims now hold their images from the start, and migrations only top them up.

Destinations open the images before the fault. Otherwise the open would use up part of the 2 s recall timeout and flatter the
takeover. A takeover can still be shorter than 2 s, because the silence counts from the victim's last message, not from its death.

## Overload starves the servers

With `host-death-in-storm` beyond what the machine carried, the servers got one share among 240 busy processes: six elections in
20 s, and healthy hosts fenced for silence. With the hosts at nice 10 (and a newer build) the same run had one fence and a storm
handoff p99 of 419 ms instead of 24 s. But units then preempted hosts and batched less: on an 8-core VM at a quarter of the shape,
saturation was 675, 714 and 631 thousand writes/s against 757, 702 and 631, and the units' cost rose from 3.0-3.5 to 3.7-3.9 µs.
Nice values were replaced by separate sessions and pinning: see [one-machine-scheduling.md](one-machine-scheduling.md).

## What is not done

The loop sleeps on a Go timer, so an open-loop request starts up to about 1 ms late: the median write latency of a lightly loaded
run is 0.55 ms, for a write that completes inline. That delay is counted against the product. A finer timer would cost a wake-up per write.
