# A storage migration erases the image of a guest whose agent has expired (open)

A model tester found it.

**Symptom.** Once the agent of the source has been down for `idle_fence_timeout`, a storage migration into the same image erases it.

**Cause.** `listSourceIDs` and `queryActivity` take a member or a lost open without a client for one that has ended.

**Test.** `test/reproductions/testdata/expired_agent_lets_migration_erase_image.py`
