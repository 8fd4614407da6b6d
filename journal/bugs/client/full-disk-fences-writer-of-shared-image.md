# A full disk fenced a writer of a shared image

Found by a model tester, with random requests on full pairs. Release 0.4.0 has it too.

**How it showed.** Guests on three hosts wrote one shared image on a full file system. Their requests waited 10 s, and a healthy host was fenced for an unreturned layout.

**Cause.** A rejected write starts a replay through the server, during which the host answers no recall. The leader probably refuses that replay because of the recall, as [after a fence](replay-of-shared-image-blocks-recall.md).

**Fix.** The same: those writes name their key, so they pass the queue.

**Test.** The script `full_disk_fences_writer_of_shared_image`.
