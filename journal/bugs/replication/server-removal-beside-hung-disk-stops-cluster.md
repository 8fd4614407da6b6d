# A removal just after another server's disk hung stopped the cluster

A model found it in the code, and the model that fixed it reproduced it. One follower's file system was frozen, and `server remove` of the other was accepted. Nothing committed afterwards.

**Cause.** A follower [counts as caught up](hung-follower-counts-as-caught-up.md) until it has lacked an entry for 5 s. In an idle cluster it lacks none.

**Fix.** The leader first replicates the unchanged membership, which every release applies without effect. It proposes the removal once a quorum of the remaining voters has stored that entry,
and refuses it once too few are caught up.

**Test.** `TestRemovalIsRefusedAsSoonAsAnotherDiskHangs`, and the script `server_removal_beside_hung_disk_stops_cluster`.

**Cost.** One more entry per removal, and up to 5 s for a refusal. A disk that hangs after that entry is a failure in the smaller cluster, which two servers do not tolerate.
