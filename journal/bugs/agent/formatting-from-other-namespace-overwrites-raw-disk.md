# A QEMU in another network namespace formats its own raw disk

**Found by** a model tester.

**How it showed.** `blockdev-create` with the format LUKS, on a second node of the image, overwrote the start of the disk.

**Cause.** The guard treats a connected node with an unidentified socket as one that may reconnect, so the new node does not count as provably a second one.

**Fix.** An unidentified node whose connection is open counts as present.

**What remains.** Within 20 s of a reconnection, or beside a lost connection that is unidentified, the new node may be a disk that reconnects, and a write of LUKS key material is a guest's.

**A second reading.** That is no proof, and no fix was tried. Beside a connected node, the guard could refuse such a write in doubt too. That would fail only a guest that reconnects beside a second node, and begins with a write to its first 64 KiB.

**Test.** The script `formatting_from_other_namespace_overwrites_raw_disk`.
