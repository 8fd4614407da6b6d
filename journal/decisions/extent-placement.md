# Extent size, whole-extent commit, and home unit against striping

Three choices decide how often a guest's write needs the servers, and how many units its sync needs.

## Method

`fencefs bench --workload FILE --dir /tmp/d --unit-dir /dev/shm/u` on an otherwise idle 8-core AMD EPYC
VM: unit files on tmpfs, Raft logs on its virtual disk (ext4). Variants alternated, three 5 s runs each,
all listed. Every run verified its data. Nothing here was measured with units on a real disk.

| Workload | Fields (no migrations; the rest default) |
|---|---|
| first writes | 4 hosts, 2 units, 8 images, `working_set_mib` 1024, `prefill_fraction` 0, no warm-up |
| many images | 16 hosts, 4 units, 300 images, `queue_depth_per_host` 16 |
| hot image | 4 units, 1 image, `working_set_mib` 256 in 64 regions; depth 128 for 4 KiB, else 32 |

## Extent size

| Extent | First writes, saved/s | Server CPU per write, µs | Pool reserved by 10,000 scattered first writes |
|---|---|---|---|
| 256 KiB | 5,630; 5,669; 4,840 | 488-546 | 2.4 GiB |
| 1 MiB | 60,768; 53,147; 49,194 | 20-30 | 9.8 GiB |
| **4 MiB** | 128,304; 100,410; 101,382 | 2.7-3.9 | 39 GiB |
| 16 MiB | 200,139; 164,960; 178,085 | 0.7-0.8 | 156 GiB |

The last column is arithmetic. The 256 KiB row is close to one allocation per write, so it also shows the
ceiling: about 5,000 writes a second that need a grant and a commit, against a target of 1,667 allocations.

Larger is always faster, so the limit is space: an extent is reserved in the pool even though the
unit's file stays sparse. 4 MiB is the first size at which the servers stop being a main cost.
`image create --extent-size` keeps the others. Ordinary files start at 16 KiB, or a directory of
100,000 small files would reserve 390 GiB.

## Commit the whole extent, or only the blocks written

| Commit | First writes, saved/s | Server CPU per write, µs |
|---|---|---|
| **whole extent** | 128,304; 100,410; 101,382 | 2.7-3.9 |
| blocks written | 50,272; 48,206; 45,250 | 47-54 |

With block commits nearly every sync needs Raft until each block has been written once, and each
scattered write splits the extent map. They would avoid zeroing before allocation, but a unit can
lose a cached write, so zeroing is needed anyway. The variant wins nowhere and never reached main. It was these two edits:

```diff
 // client, where a write meets an InvalidData extent (correct for block-aligned writes only)
+extent = extent.Clip(extentio.AlignOutward(record.Range, base.BlockSize))
 extent.State = base.ReadWriteData
 // metadata.commitExtents
-for _, extent := range slices.Collect(s.provisional.scan(id, r)) {
-	s.provisional.rows.Delete(id, extent.Range.Start)
+for _, extent := range s.provisional.remove(id, alignOutward(r, base.BlockSize)) {
```

## Home unit or striping

| Workload, operations/s | **Home unit** | Striped over 4 units |
|---|---|---|
| many images, 4 KiB writes | 801,344; 722,005; 747,403 | 541,072; 527,766; 543,248 |
| hot image, 4 KiB writes | 208,203; 186,824; 207,806 | 67,242; 86,093; 71,966 |
| hot image, 1 MiB writes | 1,456; 1,382; 1,526 | 1,349; 1,435; 1,467 |
| hot image, 1 MiB reads | 1,144; 1,229; 1,203 | 1,764; 1,766; 1,927 |

Wrong guess: striping was expected to win for one hot image. It loses most there, because eight writes and
a flush become up to four socket writes and four flushes (host CPU per write rose from 5 to 12-15 µs), and
the host, not the unit, is the bottleneck. It wins only for large reads, by 1.5 times, so it stays behind
`image create --striped`. It should also win when one image saturates a unit's disk or link; that was not measured.
