# Layers in the unit's dispatch, and differences between snapshots

The [layer engine](layer-engine.md) needed a place in the store and in the command path, and users needed its changed blocks.
The options below were compared by reading the code. None of the rejected ones was built or measured.

## Where the layer area is

| Option | Result |
|---|---|
| Refuse layers on the old engines until `unit convert` | Not needed: every engine's files are sparse and can already grow at `Open` |
| Open the store with a larger `Size` | `IsSizeFixed` could no longer tell that from an operator's change of `size` |
| **`ExtraSize` beside `Size` in the manifest** | Chosen. A full disk still starts, since the manifest may be rewritten later |

Two traps were found on the way. A secondary of 0.3.0 refuses a primary with a larger store, so the mirror leaves the area out until cluster version 7.
And a replica may be larger than its peer. Had each put the area at its own size, a failover would have found no layers. So the offset is in the shared state
(`TestLayersSurviveFailoversToALargerReplica`).

Layer commands run beside the nexus, and not among its reads: a preempt drains the reads of its sender, which is the leader, so every fence would have waited for a REMOVE LAYER.

## Changed blocks

Other systems keep a change map, which a crash, a rollback or a resize invalidates. Here the client walks the read layouts of both snapshots, and asks the unit
with COMPARE LAYERS, or with GET LBA STATUS where one side is a hole. There is no state to lose. The commands are not ordered with the files' requests, which keeps them out of
the client's request path. Instead the client checks afterwards that it held both layouts throughout, and otherwise compares again. Any other error lists the extent as changed.

## Streams

`rbd diff v1` was chosen because RBD already writes and reads it. A Ceph cluster of one monitor and one OSD in memory starts in about a second, so the test uses the real `rbd` in both directions.

- The format has no checksum and no identity of its base. `import-diff` compares the image with its own first snapshot, by reading the blocks that may differ. [Content ids](snapshot-gate.md) were added later, for a source that reuses a name.
- The end record is written only after the source is known to be unchanged, so a failed export is a truncated stream.
- A failed import does not roll back by itself. It must close the image first, and a guest could write in between. The error prints the command.
- A pipe has no length. The image grows once for each 64 MiB that has data. A huge image that shrinks at the end would save those syncs, but an image shrinks only to whole blocks.
