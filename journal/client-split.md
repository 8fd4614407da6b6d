# Splitting the client's inode

## Problem

`inode` had the queue, the extent cache, write-back and recovery in one type, and only a real cluster could test it. The simulation's client was a
model that did one operation at a time.

## Decisions

These were argued. The speed before and after the split (f053d3b) was not compared.

| Decision | Rejected alternative, and why |
|---|---|
| The pipeline calls a `Driver` for each effect | Returning lists of effects, as Raft's `Ready` does, adds a second queue to every write |
| One `State` replaces four flags, and has no idle value | Idle is `Direct` with an empty log, and storing it would add two transitions per sync |
| The parts are in `internal/client` | Go forbids `test/simulation` to import `client/internal` |
| Pipelined hosts are a second mode of the simulation | Replacing the old workload would give every regression seed another run |
| The two range sets became `base.RangeSet` | The extent map and the space pool of the metadata are replicated tables with an undo log, and stay |

## Left

Keys and logins are still in `client`. The simulation runs the shipped cache and pipeline, but the order of requests and the steps of a recovery
are still a model, and its bursts have no zeroings, appends or rejected writes.
