# Converting a unit's engine under load

## Problem

The ring fixes the log engine's two table losses only for stores that use it, and every existing store has another engine. A unit holds more than its files:
its designator, flush counter, marks, reuse log and archive areas are what a restore and the detection of old disks rely on.

## Options

| Option | Verdict |
|---|---|
| Rewrite the store's files in place | No intact copy exists during it, and it needs a third format for the half-converted state |
| Drain, remove the unit, wipe it, and add it again | It gets a new identity and loses its reuse log, so an earlier backup no longer follows the drain. Between removal and addition, no record says that it must return |
| Copy each store locally | It never erases anything, but needs the data's size in free space, which a log store of 3.3 times that size has taken. The replica is down for hours |
| **Empty a replica, and let the mirror rebuild it** | Chosen for pairs. It is the tested path of an empty disk, and carries the identity over. After a drain the same steps have almost nothing to copy |
| **Copy locally after a drain** | Chosen for unmirrored units, which have no other source for that identity. A few megabytes remain |

## What is recorded

The metadata has only the mode, which says whether the conversion owns the drain. Every step follows from that and from the engines that the replicas report, so there is no
state to repair after a kill. Driving the steps from the command was simpler, but a repeated command would have had to guess whether a drain was its own.

The permission to empty a replica is deliberately not replicated. It is a replica set that this leader proposed, in its memory. A restored backup or a reverted server could
otherwise bring back a permission whose checks are long past. A new leader lets the replica resynchronize, and starts that replica again.

The permission travels in the reconciliation that assigns the epoch. As a separate request it would race with the resynchronization, which takes milliseconds for a secondary that has missed little.

## Latent corruption

"In sync" does not mean that the remaining replica can read every block. Emptying its peer would turn a repairable block into a loss. The periodic scrub was no proof, because it logs its failures
and continues, and also passes without a secondary. So a strict pass precedes each emptying, which doubles the duration. `TestConversionRepairsAReplicaBeforeItEmptiesTheOther` loses a block without it.

## Restarting within the process

The engine is below the mirror and the fault controls, which all hold the store. Swapping it under them would add a state to each. Instead the unit closes, replaces the directory, and opens again with a new process id.
Exiting would have needed a supervisor, which `fencefs up` lacks.

## Not covered

The virtual-time cluster has only ring stores, so it has no such operation. Kills are tested with real processes, once in each observed step.

## What a model tester tried

Under the promise checker, on ext4 and XFS, with pairs and unmirrored units, it cut a replica's power 91 times: while the spare store was built, just after the exchange, and after the old store's removal.
34 times the exchange was visible and the power loss undid it. It also filled the disk in 6 conversions, which continued after their retry. No promise failed.
`test/cli/conversion_recovery_test.go` has its restores, old disks and the archive's move. Once each, it converted `in-place` stores on tmpfs under load, and saw an unmirrored unit quarantined on its disk from before the conversion.

It found no bug. A restore while a replica is being rebuilt can need `--lost-replica`: after a reboot of both, nothing shows that the empty disk was meant. A revert of a server during a conversion was not tried.
