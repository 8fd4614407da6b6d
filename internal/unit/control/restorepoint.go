package control

import "github.com/fencefs/fencefs/internal/base"

// RestorePoint says where a restored history has continued the reuse log of one disk.
type RestorePoint struct {
	// Term is that of the restore. A unit that has had no later one has not served that history.
	Term    base.Term      `json:"term"`
	History base.HistoryID `json:"history"`
	// Sequence is the number of the history's first record.
	Sequence uint64         `json:"sequence"`
	Backup   BackupPosition `json:"backup"`
	// HasGap reports that the log does not show how the blocks got the owners that Backup gives them.
	HasGap bool `json:"has_gap,omitempty"`
}

// BackupPosition is the position of a backup in a reuse log. No block has changed its owner between two backups with the same.
type BackupPosition struct {
	History     base.HistoryID `json:"history"`
	RecordCount uint64         `json:"record_count"`
	BatchCount  uint32         `json:"batch_count"`
}

// ListServedPoints returns a copy of points without that of a history which has had no leader, on a unit whose highest term is newestTerm.
func ListServedPoints(points []RestorePoint, newestTerm base.Term) (served []RestorePoint) {
	for _, point := range points {
		if point.Term < newestTerm {
			served = append(served, point)
		}
	}
	return served
}
