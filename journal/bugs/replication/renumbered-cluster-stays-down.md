# A cluster stayed down after its addresses changed

A model tester of the project's records found it. After every machine got a new address, no image could be read, and no command could change a replica's address.

**Cause.** The leader dialed only the addresses that were recorded when a replica was added.

**Fix.** Adapted from 4f7b2f8. The leader records the configured addresses of a replica that is silent at its recorded ones, and that answers at the new ones
with its certificate, unit and history. Both replicas move in one command, so that neither seems to have failed. The in-sync set does not change. A server's
new address is recorded inside the replication core, where that cannot race with its removal.

**Test.** `TestRenumberedClusterServesItsData`.

**Cost.** The command `SetReplicaAddresses`, of cluster version 3.
