# A QEMU in another network namespace formats its own raw disk (open)

**Found by** a model tester.

**How it showed.** `blockdev-create` with the format LUKS, on a second node of the image, overwrote the start of the disk.

**Cause.** The guard treats a connected node with an unidentified socket as one that may reconnect, so the new node does not count as provably a second one.

**Script.** `formatting_from_other_namespace_overwrites_raw_disk`.
