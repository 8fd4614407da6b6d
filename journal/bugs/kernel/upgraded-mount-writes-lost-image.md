# A mount that got EINVAL before the upgrade wrote a lost image

A model found it by reading, as the remainder of [the invalid name's bug](../metadata/invalid-name-lets-revoked-host-write.md). It reproduced on Linux 6.12: a mount
got `EINVAL` from 855ef70, the cluster was upgraded, and the host was removed and added. Its old dirty page then replaced a later guest's flushed data.

**Cause.** That mount recovers a lost open by name, with the arguments of a new open, and a new open ends the claim that refuses its writes.

**Fix.** The two differ in their reaction to NFS4ERR_STALE. `nfs4_reclaim_open_state` abandons the descriptors, and `do_filp_open` tries again. So over a
broken claim, each Linux open-owner's first open is refused, by handle or by name, and its next open by name succeeds. The refusals are kept with the
session in the leader's memory. Losing them only refuses an open again.

**Test.** `TestRecoveryByNameIsRefusedForEachOwner`.

**Cost.** One more round trip for the first open of a lost file. If the leader changes between the two attempts, that `open(2)` can fail with `ESTALE`.
