# Rebalancing by long-term load, space and primaries

Curlew's busiest unit takes up to 1.7 times the mean load, a new unit stays empty, and a maintenance leaves a machine without primaries.
[The first balancer](load-balancing.md) chased latency within seconds and gained nothing. This one corrects only lasting imbalances, on command.
It began from commit c96d650, of which the replicated plan and the command remain. [The manual](../../docs/balance.md) has the rules and the figures.

## The load

| Option | Verdict |
|---|---|
| A second report of each agent's own mean, summed in the leader's memory (c96d650) | It restarts with every migration, and needs a periodic command for placement |
| A decay with each file's own timestamp | Sums of different ages cannot be added, so a unit's load needs a scan |
| Sums that all halve at the same instant, by a shift when they are read | Chosen: exact integers, a derived tally per unit, and no new report or command |

The half-life is a day instead of six hours, so that a morning's plan does not undo an evening's. The price is that a recent overload needs `image relocate`.
Placement only penalizes a busy unit. c96d650 also doubled an idle unit's score, but the load of new images shows late, so that unit would get all of them.
We did not measure the gain of placement by itself beyond its unit test: of 31 new images, a unit with all the load gets 10 instead of 15.

## The planner

c96d650 minimized a sum of squares, which ignores the cost of a move. This planner takes the best gain per byte, for one goal at a time.
The model is Curlew's skew on 16 units with images of 10-70 GiB, with 0 to 3 new units, and 10 seeds each (`go test -v ./internal/server/balance`).

| Version | Result |
|---|---|
| Load first, then space | Wrong guess. A new unit used its whole load allowance on a few busy images, and then stayed up to 68% below the mean fill. Under ±10% of noise, 20 further plans moved up to 69 images |
| Space first, preferring images that the destination's spare load affords (one change; not measured apart) | Fill within 5% and load below 1.2 in all 40 seeds. Live, 1.67 fell only to 1.22: a trigger of 1.2 leaves units just below it |
| A trigger of 1.15 | Two seeds missed the fill by up to 1%, since a unit between 1.11 and 1.15 could receive nothing. Live, 1.61 fell to 1.19, since differences below 100 requests/s were ignored, of a mean near 580 |
| Nearly idle images may go up to the trigger, and 50 requests/s count | Load from 1.22-2.09 to 1.07-1.15, and fill within 4.5%. Without new units it moves 5-20 images, at most 0.5% of the data. With them it moves 2-5% more bytes than the lower bound. Live: 1.09-1.12 |

The last live gain comes from the scaled-down rate alone; at Curlew's rate neither threshold matters. The starting ratio varies between runs of one seed, because the
images are created concurrently. No run of the final version began above 1.57; five more starts, of 1.13-1.47 by the plan's figures, were stopped before a rebalance.

## Primaries

Each machine should be the primary of half of its replicas. Equal work per machine was the alternative, but it would give all primaries to a small machine beside a large one.
Switchovers along shortest paths reach the optimum of an exhaustive search in 300 seeds. They are not automatic: each leaves one copy for a moment, and a rolling restart
would trigger them between its steps. A replica that has handed over for slowness is not promoted for a day. That memory is the leader's, so after a failover a
rebalance can promote a disk that has not yet shown its slowness again, once.

## Execution

A command that relocates by itself would need no stored state, but a plan of terabytes outlasts a terminal. So the steps are in the replicated state.
The batches are those of `image relocate`. c96d650's pacer, which sized them for stalls of 30 ms, is not ported: it needs a quiet machine to be judged.

`TestRebalanceSeeds` passed 40 seeds. Five scripted tests were each seen to fail without their rule: the wait for a degraded unit, the equal number of copies,
the snapshots' bytes, the slow disk's handover, and the operator's own relocation.
