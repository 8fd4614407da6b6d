package control

import (
	"context"
	"net/http"

	"github.com/fencefs/fencefs/internal/base"
)

// ReadPath is the URL path of Client.ReadBlocks.
const ReadPath = "/v1/read"

// MaxReadSize bounds ReadRequest.Range, in bytes.
const MaxReadSize = 1 << 20

// ReadRequest selects whole blocks of one replica's own store.
type ReadRequest struct {
	// ProcessID is that of the Status that the caller judged. Any other process refuses the request.
	ProcessID uint64           `json:"process_id"`
	Range     base.DeviceRange `json:"range"`
	// OmitsZeros permits an empty reply for a range of zeros. ReadBlocks sets it.
	OmitsZeros bool `json:"omits_zeros,omitempty"`
}

// ReadBlocks reads a replica in any role and of any history, and changes nothing. A restore uses it before it decides.
func (c Client) ReadBlocks(ctx context.Context, request ReadRequest) (data []byte, err error) {
	request.OmitsZeros = true
	err = callJSON(ctx, c.HTTP, http.MethodPost, c.buildURL(ReadPath), request, &data)
	if err == nil && len(data) == 0 {
		data = make([]byte, request.Range.Length())
	}
	return data, err
}

// SeekPath is the URL path of Client.SeekData.
const SeekPath = "/v1/seek"

// SeekRequest selects a block of one replica's own store. ProcessID is as in ReadRequest.
type SeekRequest struct {
	ProcessID uint64            `json:"process_id"`
	Offset    base.DeviceOffset `json:"offset"`
}

// SeekData returns the end of the hole that starts at request.Offset, which may be empty.
// It is valid whenever ReadBlocks is, on a replica that supports cluster version 5.
func (c Client) SeekData(ctx context.Context, request SeekRequest) (offset base.DeviceOffset, err error) {
	err = callJSON(ctx, c.HTTP, http.MethodPost, c.buildURL(SeekPath), request, &offset)
	return offset, err
}

// LayersPath is the URL path of Client.ReadLayers.
const LayersPath = "/v1/layers"

// LayersRequest selects the layer table of one replica's own store. ProcessID is as in ReadRequest.
type LayersRequest struct {
	ProcessID uint64 `json:"process_id"`
}

// ReadLayers returns the layer table that the replica would recover as a primary.
// It is valid whenever ReadBlocks is, on a replica that supports cluster version 7.
func (c Client) ReadLayers(ctx context.Context, request LayersRequest) (rows []base.LayerRow, err error) {
	err = callJSON(ctx, c.HTTP, http.MethodPost, c.buildURL(LayersPath), request, &rows)
	return rows, err
}
