# A dead Go client leaves its claims

Known from the code or the design, and reproduced by a model.

**Symptom.** A Go client is killed with write layouts of 8 ordinary files, and its host is fenced. Its 8 claims still count towards the host's limit 15 s later. The script does not reach that limit.

**Cause.** A claim lets a fenced client replay its unsynced writes, and the servers cannot tell a dead client from a paused one.

**Fix.** Once [ordinary files write through](../../decisions/write-through-files.md), a claim may end at any time. A host keeps its newest 4,096, an eighth of its limit.

**Test.** `TestHostKeepsOnlyItsNewestClaims`, which replaces the script.
