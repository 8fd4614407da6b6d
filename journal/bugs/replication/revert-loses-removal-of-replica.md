# A revert beside a change of the replicas promoted a stale secondary

Found by reading the [quorums of an epoch](../../decisions/epoch-witnesses.md), and then by the model.

**Symptom.** Of five replicas, one was removed, and two of the other four witnessed an epoch. A revert lost both entries, the three replicas without that mark answered, and a stale secondary was promoted.
An addition had the same effect, and so had a change after the revert: the forced removal of one silent primary let every other pair fail over.

**Cause.** Each quorum counted the replicas in its leader's log. Half of one set and over half of another need not intersect.

**Fix.** The quorums count a recorded witness set, which changes by joint consensus: an announcement, both conditions of an epoch in both sets, and a second entry.
A replica on another disk is another member, since it has lost its marks. The peer's evidence now comes from the replicas of the last pairing, and not from a later replacement.

Making each change of the replicas wait for witnesses would also work, but healing and the operator's remedies would then stop in the outages that they are for.

**Cost.** Two commits for each change of the set, and none for I/O. While a server is down, a third commit and one state write on each replica.
A removal during a wait for witnesses no longer ends the waits of other pairs; `server remove` does.

**What stays open.** Before cluster version 8, replicas and servers lack the requests.

**Test.** `TestRemovalOfAReplicaBesideARevertPromotesNoStaleSecondary`, and three scenarios of `test/models/insync`. `TestForcedRemovalEndsTheWaitForWitnesses` and `TestWitnessSetFollowsTheReplicasWhileAServerIsDown` check the progress.
