# A bad bit in the leader's snapshot kept an emptied server out

A model tester of the servers found it. The leader sent the same corrupt file 1,207 times in 63 s, and the follower refused each.

**Cause.** Only the recipient verified the file, and nothing made the leader save another.

**Fix.** The leader verifies the file before it sends it. If it is missing or corrupt, the leader saves a new snapshot of the state in its memory.

**Test.** `TestLeaderReplacesADamagedSnapshot`.

**Cost.** A transfer reads the file twice. Nothing else was tried.
