# A refused `server remove` made every pair wait for both replicas

Found by a model tester.

**Symptom.** While a server and half of the replicas were down, the removal of a running server was refused for lack of a quorum. After the silent server's return, a pair still did not fail over.

**Cause.** The in-sync sets were marked as unverified before Raft checked the removal.

**Fix.** The check comes first.

**Cost.** One more commit per removal.

**Test.** `TestRefusedServerRemovalLeavesThePairsVerified`.
