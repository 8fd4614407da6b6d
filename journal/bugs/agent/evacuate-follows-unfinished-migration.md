# An evacuation followed an unfinished migration

A model tester of the operator's tools found it in 0.3.0~pre2. A guest ran on host2 and had begun to migrate to host1. `host evacuate host0 --to host1` revoked it.

**Cause.** [The second fix](evacuate-revokes-migrated-guest.md) took `--to` as evidence of where a guest runs, as the first had taken age.

**Fix.** A host is ruled out only if it is both silent and absent from `--to`. The command waits for a lease to tell, and otherwise leaves the image and names the hosts.

**Test.** `TestEvacuationRefusesToChooseBetweenLiveDestinations`.

**Cost.** An image with two destinations delays the whole evacuation by up to 12 s.
