package unit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/layer"
)

// newQueryHandler serves a call that changes nothing, and so is valid in any role and history.
func newQueryHandler[Request, Response any](query func(Request) (Response, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		var response Response
		err := json.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, control.MaxMessageSize)).Decode(&request)
		if err == nil {
			response, err = query(request)
		}
		if err != nil {
			http.Error(writer, err.Error(), control.GetHTTPStatus(err))
			return
		}
		writeJSON(writer, response)
	}
}

func (u *unit) checkReadable(processID uint64, blocks base.DeviceRange) error {
	switch {
	case processID != u.processID:
		return fmt.Errorf("%w: the unit has restarted", control.ErrOutOfOrder)
	case blocks.IsEmpty() || (blocks.Start|blocks.End)%base.BlockSize != 0 || blocks.Length() > control.MaxReadSize || uint64(blocks.End) > u.getSize():
		return fmt.Errorf("bytes %d to %d are not whole blocks, at most %d bytes, below size %d", blocks.Start, blocks.End, control.MaxReadSize, u.getSize())
	default:
		return nil
	}
}

// readBlocks implements control.Client.ReadBlocks.
func (u *unit) readBlocks(request control.ReadRequest) ([]byte, error) {
	if err := u.checkReadable(request.ProcessID, request.Range); err != nil {
		return nil, err
	}
	data := make([]byte, request.Range.Length())
	err := u.store.Read(data, request.Range.Start)
	if request.OmitsZeros && bytes.Count(data, []byte{0}) == len(data) {
		data = nil
	}
	return data, err
}

// seekData implements control.Client.SeekData.
func (u *unit) seekData(request control.SeekRequest) (base.DeviceOffset, error) {
	if err := u.checkReadable(request.ProcessID, base.NewRange(request.Offset, base.BlockSize)); err != nil {
		return 0, err
	}
	remaining := base.DeviceRange{Start: request.Offset, End: base.DeviceOffset(u.getSize())}
	for !remaining.IsEmpty() {
		run, err := u.store.AllocationStatus(remaining)
		if err != nil || run.IsAllocated {
			return remaining.Start, err
		}
		remaining.Start += base.DeviceOffset(run.Length)
	}
	return remaining.Start, nil
}

// readLayers implements control.Client.ReadLayers.
func (u *unit) readLayers(request control.LayersRequest) ([]base.LayerRow, error) {
	if err := u.checkReadable(request.ProcessID, base.DeviceRange{End: base.BlockSize}); err != nil {
		return nil, err
	}
	return layer.ReadTable(u.store, u.getSize())
}
