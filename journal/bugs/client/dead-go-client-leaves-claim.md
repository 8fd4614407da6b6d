# A dead Go client leaves its claims (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** A Go client is killed with write layouts of 8 ordinary files, and its host is fenced. Its 8 claims still count towards the host's limit 15 s later. The script does not reach that limit.

**Cause.** A claim lets a fenced client replay its unsynced writes, and the servers cannot tell a dead client from a paused one.

**Why it is open.** Expiring claims would drop the writes of a client that returns. No fix was attempted when the script was written.

**Test.** The script `dead_go_client_leaves_claim`, as an expected failure.
