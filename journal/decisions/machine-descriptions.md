# Deriving units, ports and bundles from machines

## The problem

Twelve machines with 8 disks took 1,012 lines of TOML, with every name, port and pair chosen by hand, and 96 directories to copy and enable.
`init` accepted both replicas at one address, three servers at one address, two servers, and data in `/dev/shm`, all without a warning.

## Options

| Question | Option | Verdict |
|---|---|---|
| Equal disks | One inline table each | 14 lines per machine, or one line of 400 characters |
| | **A range in the path, as in a shell** | Chosen: 5 lines per machine, so 60 for the twelve. The same text works in the `chown` of the guide |
| Who pairs | The leader, at the bootstrap | Rejected: the operator could not see the pairs before starting anything, and the bootstrap would get a second path |
| | **`init`, once** | Chosen. `deployed.toml` stores the expanded result in the terms of 0.3.0 plus `[[slot]]`, so every other command reads it as before |
| A later `init` | Derive everything again | Rejected: one more machine changes almost every pair |
| | Pair the free slots with the new ones | Rejected: only the leader knows which of them healing has used |
| | **Keep units and ports; new slots are free** | Chosen. `unit create` adds capacity |
| A disk that is left out | Forget it | Tried. When it came back, its slots were free, and refused to start on their data. `deployed.toml` now keeps their ports and units |
| Names | By the disk's index | Rejected: removing a disk renames the later ones |
| | **By the last element of the path** | Chosen. It needs no stored state. A collision is refused, and `name` resolves it |
| Spare slots | A number to configure | Rejected: the right value depends on racks and sizes. 6 machines with 8 slots in 3 racks need 8 |
| | **The fewest that can replace any one machine** | Chosen. `unit create` can still use them |
| Unsafe descriptions | Refuse | Descriptions of 0.3.0 must keep working, and trials on one machine are legitimate. Only the new forms are refused: a missing rack, and disks in one domain |
| Directories on the disks | `ExecStartPre` creates them as root | Rejected: on an unmounted disk it would hand the root file system to the slot |
| | **The operator changes the owner of each mounted disk** | Chosen. The bare mount point stays root's, so the slot cannot start on it |

The pairing is greedy: it takes the domain, machine and disk with the most free slots. That gives the largest number of pairs, and each prefix leaves the free slots
spread evenly, so the spare count is a binary search over prefixes. A lost replica excludes only its peer's domain, so Hall's condition has one term per domain.
A seeded test compares both with an exhaustive search on 300 random clusters.

`init` takes 0.4 s for the twelve machines, and 4.7 s for 128 with 4,096 slots. The guide was followed with real processes on loopback addresses: six machines, two added later, a new unit,
and one machine killed, healed and removed. The services were started from each bundle's target by a script; `systemd-analyze verify` accepts the files, but systemd has not run them.

## What remains

- Slots pair only with slots of equal size, and spares are counted per size.
- A removed machine leaves units with one replica in the description, since the survivors' configurations must keep their unit. `init` then warns each time, although healing has restored the copy.
- A DNS name and an IP address of one machine count as two machines.
- Of 28 variants of the example, as users save or mistype files, 12 gave the same result and 16 an error that names the cause. None was misread.
