# An allocated range gets ENOSPC on a full unit disk (open)

**Found by** the model that listed the promises, as one of six contradictions about units.

**Symptom.** After a zeroing with NO_HOLE, another program fills the unit's file system. A write to that range gets `ENOSPC`.

**Cause.** NO_HOLE allocates extents of the pool. The unit is thin, and takes disk space only at the first write.

**Fix.** None. It does not occur on a file system of the documented size that nothing else fills.

**Test.** The script `allocated_range_gets_enospc_on_full_disk.py`.

**Rejected.** Writing the zeros would reserve the space, but each zeroing, replay and relocation would then write the whole range. A count of reserved
blocks per store needs SCSI's anchored state in the client, the server, the stream and both engines.

Writing zeros only for NO_HOLE would pass the script, but not keep the promise. `Allocate` must change no data, so it cannot overwrite an extent that is allocated in the pool and a hole on the unit.
A later plain zeroing, which frees no extent, deallocates the blocks on the unit again, and a thin third-party target need not store zeros at all.

The ring's reserve cannot hold that space either. The unit does not learn which holes belong to such a range, so any other first write would use it up.

## The other contradictions

The documents now agree. None of the stronger statements can be kept.

| Stronger statement | Why not |
|---|---|
| Every device preempts before any reissue, and a silent unit delays only its own files | These exclude each other: a dead unit never preempts. A fence waits one lease for all units, and without limit for those of the file |
| An old disk never gives old data | If no surviving node saw a later flush, every input equals that of a run in which the disk is current |
| Direct I/O continues without servers after a unit's restart | Only the servers know whether its disk is old, a key was fenced meanwhile, or its mirror was promoted |
| All discarded space returns to the pool | One guest could then create an extent per block, and exhaust the servers' memory |
| A full disk takes overwrites on any file system | On btrfs and ZFS, an overwrite of preallocated space needs new blocks |
