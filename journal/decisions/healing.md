# Replica slots, and replacing dead replicas

## The problem

A disk that died left its unit with one copy until an operator had edited the description, run `init`, installed a node, and given two commands. With 32 replica disks that is routine.

## Options

| Option | Verdict |
|---|---|
| A daemon per machine that starts unit processes on demand | A new daemon, with ports and certificates issued at run time |
| Hundreds of small units, as placement groups | Each unit costs a session per host and a preempt per fence. With two copies, a loss gets smaller but no rarer |
| **A fixed number of slots per disk, each today's unit process without a unit** | Chosen: no new daemon, protocol or data path. The existing resynchronization is the rebuild |

## Decisions

- **Every unit process is a slot.** `Assign` and `Erase` take effect between two instances of the unit in one process, as a conversion does. The intent is stored in the state file, whose space is
  reserved, because a full disk is a common reason for a replacement. A separate file was the first idea, and could not have been written then.
- **The job stores only outcomes.** A replacement is one log entry, and a watcher per slot makes its disk match its record. There is no queue to recover.
- **Only a copy that healing retired is erased.** The first version also erased what `unit remove-replica` or a restore had removed. That broke the promise that a removed
  replica's disk is left unchanged, and after `--force` that disk may be the newest. `RetirementEpoch` now records who retired a slot, and `disk erase` frees the others.
- **The in-sync bit does not permit an erasure.** A member can have come back on an empty disk since. Each replica must pass the check of `remove-replica`, with a flush.
- **The marker file is remembered by the leader.** A slot cannot tell an unmounted disk from its first start, and no other local directory both survives a reboot and is writable.
  So a slot without a marker runs and stores nothing, and the leader has the marker created only for a disk that it has not seen marked. Exiting instead would leave `disk restore` nobody to ask.
- **Silence is summed.** With only "no progress for the timeout", a machine that flaps faster is never replaced and never in sync. A high-water mark of the resynchronization was
  rejected: one restart of the primary late in a rebuild of hours would then cause a replacement.
- **A disk that loses a replica has a probation that doubles.** Without it, two machines that fail in turn pass a replica back and forth for ever.
- **A unit may return to its own retired slot, as a last resort.** Otherwise a cluster with one spare deadlocks when that dies: the retired slot is erased only after a rebuild, which needs a slot.
- **Machines that are already replaced do not count as silent.** Otherwise each destroyed machine brings the suspension closer, and the second machine of a rack is never healed. One silent machine never suspends healing.
- **A maintenance keeps its replicas in sync until they stop.** Excluding them at `enter` would cost redundancy for as long as the operator takes.
- **A restore follows the newest copy's peer.** It asks every slot, and ignores the configuration's pair once the state shows that it has moved. Otherwise a replica that died long ago would need `--lost-replica` for ever.

## What the tests found

- A slot whose disk filled between the choice and the `Assign` exited, and would have exited at every start (seed 58). It now becomes free again.
- With the protection `erase-after-rebuild` removed, the check of the state files fails in the first few seeds, and in the script that destroys the primary during a rebuild.
- A greedy choice of targets reported three of six machines as unprotected, in a cluster for which `init` had left exactly enough slots. It could also have given away the only slot that
  another unit may use. Both now use a maximum bipartite matching. The simulation had missed it, because its topologies have slots to spare; the first run of real processes showed it.
- `bootstrap` asked only the configured replicas whether they hold data. Once both of a unit's first replicas had been replaced, it would have founded a new cluster. It now asks every slot.
- A restore asks for `--lost-replica` for an incomplete target if the primary has restarted (seeds 542, 686 and 793). That stays: an empty target looks like a complete one whose disk is not mounted.

## What an independent test found

A model tester that had written none of this read the code behind each promise, and scripted the likeliest breaks. All three bugs came from reading.

| Bug | Fix | Rejected |
|---|---|---|
| **A loss.** A rebuild finishes without a block that is corrupt on the primary. The unit was then in sync, so the replaced replica was erased, with the only intact copy. `disk fail` of a replica in sync sufficed, with either engine | The primary stores the epoch of such a block before it goes on. Healing keeps every slot that was retired by then, and prefers it as the next target, which repairs the block | A scrub before each erasure reads all data again. A count in memory is lost if the primary restarts, because the resumed copy does not revisit the block. Returning to the kept slot automatically would override `disk fail` |
| Leaders that changed every 6 s never reached a timeout of 10 s. A slow leader's handover has no back-off | The timers are replicated, in whole seconds and for one epoch. That is about one entry a second while a secondary stalls, and none after the timeout | A start time would count pauses and outages. A time from the primary would too |
| `--old-replica` refused a retired copy that was in a catch-up, although `recover` named it. Every evicted replica is, and so can be a failed primary. For an evicted replica that was not yet replaced, `recover` advised deleting the images | Any slot with the unit's data can be chosen. The unfinished catch-up is a risk that needs its own flag | |

The black-box checker, extended by slots, found no violation. It ran ext4 on loop devices, with `disk fail`, maintenances, and disks that were unmounted, exchanged, old or another slot's.
A `log` pair of release 0.3.0 was upgraded, given slots, replaced three times under load with a snapshot, and restored from the archive.

The figures are in [the manual](../../docs/healing.md#figures).
