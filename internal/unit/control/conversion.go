package control

import (
	"context"
	"net/http"
)

// URL paths of a conversion to the ring engine.
const (
	VerifyPath  = "/v1/verify"
	ConvertPath = "/v1/convert"
)

// RingEngine is the Status.Engine of a replica that needs no conversion.
const RingEngine = "ring"

// ConversionStatus is the part of a Status that concerns a conversion.
type ConversionStatus struct {
	// VerifiedEpoch is the latest in which this process, as the primary, has found every block intact on both replicas.
	VerifiedEpoch Epoch `json:"verified_epoch,omitempty"`
	// VerificationID is that of the request which began that verification. Release 0.4.0 has none.
	VerificationID uint64 `json:"verification_id,omitempty"`
	// Error is that of a verification or a replacement of the store that has recently failed. It delays the next.
	Error string `json:"error,omitempty"`
}

// ConversionRequest addresses the process of the Status that the leader has judged.
type ConversionRequest struct {
	Stamp     Stamp  `json:"stamp"`
	ProcessID uint64 `json:"process_id"`
	// VerificationID is that of VerifyPair.
	VerificationID uint64 `json:"verification_id,omitempty"`
}

// VerifyPair makes the primary of a synchronized pair verify both replicas in the background, unless it
// has begun that for verificationID in this epoch. It abandons a verification for another id.
func (c Client) VerifyPair(ctx context.Context, processID, verificationID uint64) error {
	return callJSON(ctx, c.HTTP, http.MethodPost, c.buildURL(VerifyPath), ConversionRequest{c.newStamp(), processID, verificationID}, nil)
}

// ConvertStore makes an unmirrored replica stop serving, copy its store to the ring engine, and start again.
func (c Client) ConvertStore(ctx context.Context, processID uint64) error {
	return callJSON(ctx, c.HTTP, http.MethodPost, c.buildURL(ConvertPath), ConversionRequest{Stamp: c.newStamp(), ProcessID: processID}, nil)
}
