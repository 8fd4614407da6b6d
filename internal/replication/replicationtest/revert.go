package replicationtest

import "github.com/fencefs/fencefs/internal/replication"

// SucceedProcess makes the other servers take r for a later process than that of
// previous. r can then replace it, as an earlier copy of its machine.
func (r *Replica) SucceedProcess(previous *Replica) { r.processNumber = previous.processNumber + 1 }

// Machine is a snapshot of a server's disk and runtime directory.
type Machine struct {
	disk  Disk
	proof *replication.Proof
}

// CopyMachine returns a snapshot with which a server can prove an old disk current.
func (r *Replica) CopyMachine() Machine { return Machine{r.CopyDisk(), r.proof} }

// RevertMachine kills any process, and returns the server to machine.
func (r *Replica) RevertMachine(machine Machine) {
	r.ReplaceDisk(machine.disk)
	r.proof = machine.proof
}
