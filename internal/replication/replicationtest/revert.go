package replicationtest

// SucceedProcess makes the other servers take r for a later process than that of
// previous. r can then replace it, as an earlier copy of its machine.
func (r *Replica) SucceedProcess(previous *Replica) { r.processNumber = previous.processNumber + 1 }
