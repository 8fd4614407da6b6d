# Two damaged tables destroyed an intact copy (partly open)

**Found by** the model that fixed `bugs/unit/stream-reset-destroys-intact-copy.md`. Sectors of `index` and `tags` were zeroed for the same blocks and a resynchronization compared them. Those blocks gave `EIO` on both replicas.

**Cause.** Two tables say "hole", and the copy names a real write. A discard whose write to `copies.v1` was lost leaves the same three values, and a secondary that missed it has the same block.

**Fix.** [The log or the pair's history](offline-upgrade-destroys-intact-copy.md) decides between the two.

**Test.** The script, also with `--aged --kill` and `--alone`.

**What remains.** The primary has run alone until its log has lost a record, and the damage appears while it runs, or it crashes or restarts twice. The script shows that with `--alone --kill`, as an expected failure.
The same holds for one `tags` sector, or a zeroed `index` sector, from before the upgrade. The blocks give `EIO` until they are overwritten, and the secondary's copies are in its `unproven-blocks`.
Nothing that is left on either disk tells such a block from a discarded one.

**Rejected.** A durable record of changed blocks is `changes.v1` of 0.3.0~pre3, which cost a bitmap update per write and five syncs per checkpoint, and was lost on a full disk.
A tag other than 0 for a deallocated block says nothing about the discards of earlier releases, so it would again return deleted data, and it changes a format.
