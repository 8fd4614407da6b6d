# Formatting a block copy's target erased a raw disk

**Found by** a model developer, who looked for other forms of [the same mistake](block-copy-formats-own-qcow2-image.md).

**How it showed.** `blockdev-create` for LUKS on a second node of a raw disk's own image succeeded, and overwrote the start of that disk.

**Cause.** Its first write is key material at offset 4,096. That covers no first data, so it ended the guard's inspection.

**Fix.** The guard records two facts instead of another format: the node has opened beside another while none could be reconnecting, and it has read nothing.
A first modification in the first 64 KiB of such a node is an erasure. A guest reads a new disk before it writes, so the destination of a migration is exempt.

**Rejected.** Refusing every modification of a second node, as QEMU's lock does for a file, would fail a disk that is plugged in again while management has left its former node.

**Cost.** None on the data path. It does not apply within 20 s of a reconnection of the disk, or beside an unidentified node, where the new node may be the disk itself.

**Test.** The script `formatted_target_erases_raw_disk`.
