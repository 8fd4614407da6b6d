# A repair brought back a fenced host's write

**Found by** a model tester of the core.

**Symptom.** Unsynced writes reached only the primary, which crashed with their host. A new guest read the saved data from the promoted replica. After
one damaged sector of its `tags`, the repair copied those writes from the former primary, with no error.

**Cause.** The fix of `bugs/unit/damaged-table-sector-destroys-intact-copy.md` accepts an unchanged block without a checksum. A deposed primary excepted its
unreplicated writes, but only from memory. Three more cases had no check: such a write on a primary that restarts and stays the primary, and a write
that the crashed primary lost, on a secondary that is promoted or that returns.

**Fix.** In sync, both replicas store the regions written since their last flush at each checkpoint, and replay adds the later blocks. A replica without
that record vouches for no block. Inside it, the peer's copy is accepted only if it also matches the checksum of the damaged entry.

**Test.** `TestRepairNeitherAddsNorRemovesAnUnflushedWrite`.

**Cost.** Two atomic additions per mirrored write, and one small file with two syncs per checkpoint.

**Rejected, and what remains.** Refusing every block of a restarted former primary would bring back the loss of intact copies. The flush counters of the
replayed records cannot narrow the record, because a write can reach the log before a flush and the stream after it. So blocks of the last seconds
before a crash give an error if their `index` sector is lost too (`crash_leaves_recent_blocks_unproven.py`). Two windows remain for a write that the primary loses in a crash while the
secondary keeps it: during a resynchronization, and in a flush that only the secondary completes, if that then makes a checkpoint.
