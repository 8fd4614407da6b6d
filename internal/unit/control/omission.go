package control

import (
	"context"
	"net/http"
)

// OmissionPath is the URL path of Client.RecordOmission.
const OmissionPath = "/v1/omission"

// Omission says that data has moved off a unit whose full disk refused the reuse log's record of that.
type Omission struct {
	// TargetTag identifies the unit that received the data.
	TargetTag        uint64 `json:"target_tag"`
	RelocationNumber uint64 `json:"relocation_number"`
}

// OmissionRequest is the body of Client.RecordOmission.
type OmissionRequest struct {
	Stamp Stamp `json:"stamp"`
	Omission
}

// RecordOmission returns once omission is durable on every in-sync replica, which needs no free space.
// The unit keeps the highest relocation number for each target. It may run beside the other calls.
func (c Client) RecordOmission(ctx context.Context, omission Omission) error {
	return callJSON(ctx, c.HTTP, http.MethodPost, c.buildURL(OmissionPath), OmissionRequest{c.newStamp(), omission}, nil)
}
