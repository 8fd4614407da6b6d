# Starved ring hangs flushes and reads (open)

A model tester found it in 0.4.0.

**Trigger.** A `ring` store's file system fills, and has `bigalloc` or an extent size hint, or another program takes each free block.

**Symptom.** Flushes, reads, fences and SIGTERM hang, also after a restart, while `status` is healthy.

**Cause.** Each flush appends a counter record, and `lockWithSlots` waits without end for a slot. A first write is charged 4 KiB, whatever the file system allocates.

**Test.** The script `starved_ring_hangs_flushes_and_reads`.
