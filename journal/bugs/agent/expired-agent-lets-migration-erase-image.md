# A storage migration erased the image of a guest whose agent had expired

A model tester found it.

**Symptom.** Once the agent of the source has been down for `idle_fence_timeout`, a storage migration into the same image erases it.

**Cause.** `listSourceIDs` and `queryActivity` take a member or a lost open without a client for one that has ended.

**Fix.** Such a guest is a source that does not answer. On a shared image it counts only if no live source has the destination's `-uuid`.

**Cost.** Until a dead host is removed, a guest without a `-uuid` that migrates with one of its shared images is refused a first write that looks like a job's, and any first write to a shared qcow2 image.

**Test.** `test/reproductions/testdata/expired_agent_lets_migration_erase_image.py`
