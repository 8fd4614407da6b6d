# A restore mapped the copy of an abandoned relocation

Found by a model tester of the fixes to the restore. Release 0.3.0~pre4 has it too.

**How it showed.** The leader and the destination died between a move's records and its commit. The guest overwrote the source and discarded half of it.
A restore showed the older copy in the discarded range, needed no flag, and said that the image kept its data.

**Cause.** Without a commit record, a freed source counted as proof of the commit. A discard frees it too, and the reuse log does not say why a block was freed.

**Fix.** A freed source proves nothing. The copy replaces it without a flag only if a unit has the commit, or a checksum shows that the file kept the copy.
If the copy is unchanged and the rest of any source of that relocation differs from it, the move was abandoned, and the freed range becomes a hole. Otherwise the restore names the image and needs `--accept-data-loss`.

That alone made a committed move need the flag if its destination stopped before the commit record. So before a unit zeroes anything, it records the commits that other units still lack after 0.2 s.
The restore draws no conclusion from the absence of that record, so a crash, a full disk or an earlier release costs only the flag.

**Rejected.** Taking a missing commit record for an abandonment: one failed write of it would erase a relocated image. A record of the abandonment: the metadata forgets an interrupted move
once its target zeroes anything, and never lists one that its own leader gave up. Keeping the source until the target has the record: a dead unit would hold another's free space.

**Test.** The script, `TestRestoreUndoesNoDiscardAfterAnAbandonedMove` and `TestRestoreFollowsACommitThatItsDestinationHasNotRecorded`.

**Cost.** A zeroing batch waits for a running commit record, at most 0.2 s for each. A late commit takes one record of each unit that zeroes. That record has the target's tag, and is written from cluster version 6 on.

**Remaining.** The flag is needed after an abandoned move whose source was only discarded, and after a commit that no unit could record. The restore then maps the copy, which undoes that discard:
the script with `--no-overwrite` is an expected failure. A record that tells a discard from a zeroing would decide it, and is left to try.
