package replication

import pb "go.etcd.io/raft/v3/raftpb"

// BatchApplier is a StateMachine that applies the commands committed together
// faster than one by one, for example by taking its lock once.
type BatchApplier interface {
	// ApplyBatch returns what Apply would return for each of commands, in order.
	ApplyBatch(commands [][]byte) (results []any)
}

func isCommand(entry *pb.Entry) bool {
	return entry.GetType() != pb.EntryConfChange && len(entry.GetData()) > 0
}

// applyCommands returns the results of those entries that are commands.
func applyCommands(machine StateMachine, entries []*pb.Entry) (results []any) {
	var commands [][]byte
	for _, entry := range entries {
		if isCommand(entry) {
			commands = append(commands, entry.GetData())
		}
	}
	if applier, canBatch := machine.(BatchApplier); canBatch && len(commands) > 1 {
		return applier.ApplyBatch(commands)
	}
	for _, command := range commands {
		results = append(results, machine.Apply(command))
	}
	return results
}
