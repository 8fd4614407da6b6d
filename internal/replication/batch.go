package replication

import pb "go.etcd.io/raft/v3/raftpb"

func isCommand(entry *pb.Entry) bool {
	return entry.GetType() != pb.EntryConfChange && len(entry.GetData()) > 0 && !isChainOrigin(entry)
}

// applyCommands returns the results of those entries that are commands.
func applyCommands(machine StateMachine, entries []*pb.Entry) (results []any) {
	var commands [][]byte
	for _, entry := range entries {
		if isCommand(entry) {
			commands = append(commands, entry.GetData())
		}
	}
	if len(commands) == 0 {
		return nil
	}
	return machine.Apply(commands...)
}
