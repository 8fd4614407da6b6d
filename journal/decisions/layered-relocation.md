# Moving, flattening and spreading layered images

**Problem.** A layer's pages are keyed by the address of an extent on its unit, so copying an extent's home moves none of the overwrites since the first snapshot.
Relocation, drain and conversion therefore refused layered images, and every clone wrote to its template's unit.

## One batch copies every version

The batches of a relocation stay. The oldest layer that sees an extent is copied to the target's home. Each later layer, parents first, writes through its handle the blocks that COMPARE LAYERS reports against its parent.
A layer whose parent does not see the extent, as after a rollback, is compared with the oldest. A write to a frozen layer updates the pages of its descendants (rule P1b), so the target needs no new command.
The batch is 32 MiB divided by the number of layers, and at least 1 MiB.

| Question | Chosen | Alternative, not built |
|---|---|---|
| An image with clones | Refused; a drain flattens the deepest clone first | Copy the clones' layers too. That keeps the sharing, but each batch pauses all 500 guests |
| Frozen layers | Copied inside the pause | Copy them before the recall. A relocation blocks its file from its first command, so that needs a second kind of reservation |
| Rows on the units | A logged `LayerTransfer` names the units that are joining or leaving, and blocks new layers until it is finished | Send all ancestors' rows with each new layer. A clone takes no lock, so it could revive a row that a cleanup has erased |
| Progress of a flattening | `File.InheritedFrom` | Let the copied extents hide the inherited ones. A discard frees a copied extent, and the template's data would return |
| A clone with snapshots | Is flattened only to a unit that its template does not use | In place. A unit refuses another parent for a row whose ancestors have pages, and the clone's old pages refer to the template's blocks |
| Copies of a spread snapshot | Ordinary images, linked to the original if their first snapshot preceded any write | Hidden files, as first planned. Listing, deletion, drain and restore would each need a case for them |

A clone without snapshots is flattened to plain extents, on any unit, and the usual cleanup drops its head.
An in-place conversion needed no code: the mirror's bounds already include the layer area.

## A destination that both joins and leaves

A relocation that is abandoned before its destination has the rows puts that unit in both lists of the `LayerTransfer`. At first such a unit joined and then left, so that each row to delete had its parent.
That could not be repeated. In seed 703006 of `TestSnapshotSeeds`, a slow disk ended the session between the deletion of a row and its erasure. Each retry then set that row live, which the unit refuses with 80h/01h.
No data was at risk, since no extent is read through those handles. But the image could never again be snapshotted, rolled back or relocated.

Now such a unit only leaves, and a row is deleted with the parent that the unit has stored. The second part is for a head that had a handle there before its ancestors got theirs.
Joining with deleted rows was rejected from the code: a unit refuses a new row under a deleted parent that still has pages. `TestAbandonedTransferErasesAnySubsetOfItsRows` has a case for each part.

## Tests

They run on real units, and compare the bytes of every image and snapshot.

- The flattening of a clone with branched snapshots is interrupted after four of its commands, each by a failover and by a power loss of either unit.
- A chain of 16 clones loses its template and one of its levels, is flattened at its end, and is drained through a failover.
- Random relocations and flattenings run among writes, discards, rollbacks and deletions. The random log test draws the new commands too.
- 500 clones of a snapshot that was spread over three units, with a failover after each step, put at least 150 on each.

No pause or rate was measured, since the machine was too busy.
