# The replay of a shared image blocked a recall

A model tester found it in a run with random faults. Release 0.4.0 has it too.

**Symptom.** A host with scattered writes of a shared image was paused for 2.6 s, and fenced. It was then fenced four more times for an unreturned layout, 10 s apart. The image's requests waited for up to 49 s, and three got `EIO`.

**Cause.** `regrantRuns` keeps its first runs while it asks for a later one, and the client answers no recall before its replay ends.
Once a run was recalled, `cancelRecalledWaiters` refused each request of that client that had to queue. That included the later regrants, and the batch of writes, whose span exceeds its layouts.

**Fix.** A replay whose sender has a recall on the file passes the queue and does not yield. It cannot meet another writer's layout, which would have broken its claim, so it waits only for readers and for its own fence.
The leader decides this, so hosts of 0.4.0 gain too.

**Rejected.** The client could save the regranted runs and answer the recall. The waiter would then break the claims of the other runs, whose requests would get `EIO`.

**Cost.** A waiter is overtaken by one replay. Requests without contention do no more work.
By reading, one such cycle remains: if a unit also rejects a replayed write, the client's LAYOUTGET for its layout's stateid can be refused until the next fence.

**Test.** `TestReplayPassesARequestThatWaitsForItsLayout` in `client`, and the script `replay_of_shared_image_blocks_recall`.
