# An evacuation revoked a guest that had migrated

A model tester of the operator's tools found it. After a failed migration to host1 and a successful one to host2, `host evacuate host0` gave the image
to host1.

**Cause.** The command took the first attached host other than the source, which is that of the oldest destination.

**Fix.** It takes the newest, since management runs only the newest copy of a guest. Preferring a live host was rejected: the newest destination is
silent while its agent restarts, and an older one may not have been ended yet.

**Test.** `TestEvacuationFollowsTheNewestDestination`.

**Cost.** None.
