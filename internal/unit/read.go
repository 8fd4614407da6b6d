package unit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// serveBlocks implements control.Client.ReadBlocks.
func (u *unit) serveBlocks(writer http.ResponseWriter, httpRequest *http.Request) {
	var request control.ReadRequest
	var data []byte
	err := json.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, control.MaxMessageSize)).Decode(&request)
	if err == nil {
		data, err = u.readBlocks(request)
	}
	if err != nil {
		http.Error(writer, err.Error(), control.GetHTTPStatus(err))
		return
	}
	if request.OmitsZeros && bytes.Count(data, []byte{0}) == len(data) {
		data = nil
	}
	writeJSON(writer, data)
}

func (u *unit) readBlocks(request control.ReadRequest) ([]byte, error) {
	blocks := request.Range
	switch {
	case request.ProcessID != u.processID:
		return nil, fmt.Errorf("%w: the unit has restarted", control.ErrOutOfOrder)
	case blocks.IsEmpty() || (blocks.Start|blocks.End)%base.BlockSize != 0 || blocks.Length() > control.MaxReadSize || uint64(blocks.End) > u.store.Size():
		return nil, fmt.Errorf("bytes %d to %d are not whole blocks, at most %d bytes, below size %d", blocks.Start, blocks.End, control.MaxReadSize, u.store.Size())
	}
	data := make([]byte, blocks.Length())
	return data, u.store.Read(data, blocks.Start)
}
