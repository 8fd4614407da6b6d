# A restore took a removed replica while the other was resynchronizing

A model tester of the operator's tools found it. With an outdated `config.toml`, the restore used a removed replica without a flag, and flushed writes reverted.

**Cause.** A resynchronizing replica ranks last whatever its epoch, and only the peer of the chosen replica was checked.

**Fix.** It is a risk if a replica copies, in a later epoch, from another peer than the chosen one. Replicas that were removed before cluster version 3 have stored
no peer. There the two epochs that a replacement takes are the only sign, so such a gap between the replicas is a risk too.

**Test.** `TestEpochsShowAnUnknownSuccessor`.

**Cost.** A restore on units that never ran under version 3 can need `--accept-data-loss` although no replica was replaced.
