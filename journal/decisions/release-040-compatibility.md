# Staying compatible with 0.4.0

## Problem

Commit a2e974c9 was written as if cluster version 7 were unreleased, but d11f8d10 is release 0.4.0. A comparison of the two found these changes without a new version.

| What had changed | Effect beside 0.4.0 | Now |
|---|---|---|
| 15 commands, and fields of files, units, hosts, layers and the header | A server of 0.4.0 cannot apply the log | They need version 8 |
| Placement, `RemoveReplica`, content ids, and the witnesses of a restore | Servers compute different states from one log | The same |
| Two fields of `TargetState` were replaced in place | A snapshot with a third-party unit cannot be read | They are back, and the new ones follow them |
| The ring's checkpoint and directory | No ring store opens | Checkpoint version 2, and two layouts of the directory |
| The stream of records had four connections under its old ALPN name | A mixed ring pair never synchronizes | `fencefs-mirror/4`, and `/3` stays |
| The result of procedure 37, and procedure 59 | Malformed calls between agents and servers | New procedures 57 and 58 |
| COPY CHANGES, dormant keys, and fields of `snapshot/create` | Units and servers of 0.4.0 refuse them | They are sent from version 8 |

## Options

**The ring's directory.** A conversion at the first start would leave one format. But it needs free space, has to be atomic, and needs the old loader with its repairs anyway.
So a store keeps its layout. The cost: after a start, a store of 0.4.0 lacks the digest of its recent blocks, which matters only if both copies of a table sector and several of its blocks are lost together.

**Third-party targets.** 0.4.0 verifies a restarted target by the checksums of its hosts' writes, and 0.5.0 by stamps. Keeping both for the time of an upgrade would have kept about 300 lines that take an equal CRC for proof.
Resuming without either would accept an old disk. So a key from before version 8 counts as an unstamped writer until it has a slot, and a restart in that time needs `recover --apply`.

**Content ids.** Giving the existing snapshots ids at the rise would give a snapshot and its copy on a backup cluster different ones, and the next nightly import would be refused. They keep the id 0.

## Checks

Release 0.4.0 drew and applied 200 random logs of 6,000 commands. This release gave byte-identical snapshots after every 1,000. Four of them are in `TestVersion7CommandsHaveTheEffectThatRelease040Gave`.
`test/upgrade` has the crash, the restores and the rolling upgrade. Every command, flag, configuration key, JSON field and exported Go name of 0.4.0 still exists.
