# A disk beside a second node failed after an orderly agent restart

A model tester found it.

**Symptom.** The guest's next large write was refused as a block job's, and so were all later ones.

**Cause.** If the disk resumed after the second node, the next agent took it for the second.

**Fix.** The guard's state is passed to the next agent with the connection.

**Cost.** None.

**Test.** The script `handover_fails_disk_beside_second_node`.
