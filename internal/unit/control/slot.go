package control

import (
	"context"
	"net/http"

	"github.com/fencefs/fencefs/internal/base"
)

// URL paths of a replica slot.
const (
	AssignPath   = "/v1/assign"
	ErasePath    = "/v1/erase"
	MarkDiskPath = "/v1/mark-disk"
)

// IsEmpty reports whether the process has a disk, on which no leader has stored anything since its last erasure.
func (s *Status) IsEmpty() bool { return s.NewestTerm == 0 && !s.LacksMarker }

// AssignRequest makes an empty slot a replica of the unit TargetName.
type AssignRequest struct {
	Stamp      Stamp  `json:"stamp"`
	TargetName string `json:"target_name"`
	SizeBytes  uint64 `json:"size_bytes"`
}

// EraseRequest names the copy that the leader has judged. A slot with any other copy, or that has had a role since, refuses it.
type EraseRequest struct {
	Stamp      Stamp       `json:"stamp"`
	ProcessID  uint64      `json:"process_id"`
	DiskID     base.DiskID `json:"disk_id"`
	Designator Designator  `json:"designator"`
	Epoch      Epoch       `json:"epoch"`
}

// Assign makes an empty slot serve targetName. The process then listens anew, so the reply can be lost: its status shows the outcome.
func (c Client) Assign(ctx context.Context, targetName string, sizeBytes uint64) error {
	return callJSON(ctx, c.HTTP, http.MethodPost, c.buildURL(AssignPath), AssignRequest{c.newStamp(), targetName, sizeBytes}, nil)
}

// Erase deletes the data that judged describes, and makes the slot free. As with Assign, the status shows the outcome.
func (c Client) Erase(ctx context.Context, judged Status) error {
	request := EraseRequest{c.newStamp(), judged.ProcessID, judged.DiskID, judged.Designator, judged.Mirror.Epoch}
	return callJSON(ctx, c.HTTP, http.MethodPost, c.buildURL(ErasePath), request, nil)
}

// MarkDisk creates the marker file of the slot's disk. As with Assign, the status shows the outcome.
func (c Client) MarkDisk(ctx context.Context) error {
	return callJSON(ctx, c.HTTP, http.MethodPost, c.buildURL(MarkDiskPath), struct{}{}, nil)
}
