package unit

import "github.com/fencefs/fencefs/internal/iscsi/target"

// The sessions that are in the store share its rate, and each holds its nexus.mutex meanwhile. So their number multiplies the
// duration of a drain, and the wait of a small write. Large batches beyond a limit wait outside, in arrival order, and their
// sessions read nothing more. The servers are exempt, because other units' guests can wait for their writes.
const (
	maxAdmittedBatchCount = 16
	// maxSmallBatchSize, in bytes of output data, is about one record of the store.
	maxSmallBatchSize = 128 << 10
)

func (n *nexus) needsAdmission(tasks []target.Task) bool {
	size := 0
	for index := range tasks {
		size += len(tasks[index].Data)
	}
	_, isLeader := n.permission.Load().key.LeaderTerm()
	return size > maxSmallBatchSize && !isLeader
}

// runAdmitted calls run, which starts tasks, once they are admitted. It returns false instead if the session ends first.
func (n *nexus) runAdmitted(tasks []target.Task, run func()) bool {
	if n.needsAdmission(tasks) {
		select {
		case n.unit.admittedBatches <- struct{}{}:
			defer func() { <-n.unit.admittedBatches }()
		case <-n.session.Done():
			return false
		}
	}
	n.runBatch(run)
	return true
}
