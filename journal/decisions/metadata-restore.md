# Restoring old metadata without exposing another file's blocks

## Problem

A backup maps file A to some blocks. A is deleted, the blocks go to file B, and then the servers are lost. Restoring the
backup would show B's data to A's owner. Only the units survive, and they know nothing about files.

## Options

These were compared by reasoning. Only the last was built, and its cost was not measured separately.

| Option | Why not |
|---|---|
| Never reuse blocks that a backup names | The cluster does not know which backups exist, and a forgotten one would fill the pool |
| Refuse the restore if any unit has zeroed anything since | Zeroing runs ahead of every allocation, so every backup would be refused within minutes |
| An owner tag per block on the unit | It is on the data path, and a third-party target cannot store it |
| A "last zeroed" stamp per 4 MiB region | One discarded 4 KiB block would condemn the 4 MiB around it |
| A ring of zeroed ranges at the end of each unit | Chosen |

A block changes its owner only by being zeroed, so the list of zeroings is exact. The record travels in the zeroing batch
and shares its flush, and it is plain SCSI, so it works on any target. The metadata counts batches per unit, which gives a
backup its position in the ring without a clock.

## Details that matter

- Each batch also zeroes the next slot. Otherwise records that an earlier cluster left on a device would continue the log.
- That terminator looks like the end of the log when the ring has just passed a backup's position. The reader therefore
  starts one record earlier and requires it to be present.
- The restore takes every unit over under a much higher term before it reads, so that nothing is reused afterwards.
- Its result is a file in the data directory, with its own magic, which the server deletes once the cluster runs. A
  configuration key would have stayed, and could have founded a second cluster from stale state.

## Limits

The ring takes 0.4% of a unit, at most 4 GiB. A backup older than the ring is refused. Extents allocated after the backup
are lost, because nothing on a unit says whose they were.

## Empty servers must not adopt used units

The restore procedure empties every server's disk. Starting them before the restore file was in place formed a new cluster,
which added the configured units and zeroed them: the stale-term check did not help, because both clusters had reached term 2.
A unit that any leader has used is now refused.
