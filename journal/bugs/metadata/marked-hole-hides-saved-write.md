# A hole's marker hid a saved write

A model tester of the fixes found it. After `index` and `tags` had missed a rewrite of discarded blocks, those read as zeros on both replicas. Release 0.3.0~pre4 has it too, without the marker.

**Cause.** With [the marker](../unit/damaged-copy-of-hole-needs-proof.md), the zeros of any peer needed no proof, even those of an empty disk.

**Fix.** The marker is gone, and such blocks give `EIO`. **Cost.** So do discarded blocks whose copy is outdated.

**Test.** The script.
