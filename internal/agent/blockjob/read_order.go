package blockjob

import (
	"sync/atomic"
	"syscall"

	"github.com/fencefs/fencefs/internal/block"
)

// ReadOrder makes a source answer a read of its first chunk before any later read or query of holes. A job writes each chunk
// once it has read it, so its first modification of a raw image is at offset 0, whatever happens to the source afterwards.
type ReadOrder struct {
	pending atomic.Pointer[startRead]
	// StartCount is the number of such reads.
	StartCount atomic.Uint64
}

type startRead struct {
	order     *ReadOrder
	request   *block.Request
	completer block.Completer
	answered  chan struct{}
}

func (r *startRead) Complete(errno syscall.Errno) {
	r.request.Completer = r.completer
	r.completer.Complete(errno)
	r.order.pending.Store(nil)
	close(r.answered)
}

// Split returns the requests that may start now, and the reads that must follow a Wait. Its calls must not overlap.
func (o *ReadOrder) Split(requests []*block.Request) (admitted, deferred []*block.Request) {
	admitted = requests
	for index, request := range requests {
		switch {
		case request.Operation == block.Read && o.pending.Load() != nil:
			if deferred = append(deferred, request); len(deferred) == 1 {
				admitted = requests[:index:index]
			}
			continue
		case request.Operation == block.Read && request.Offset == 0 && request.Length >= chunkSize:
			read := &startRead{o, request, request.Completer, make(chan struct{})}
			request.Completer = read
			o.StartCount.Add(1)
			o.pending.Store(read)
		}
		if deferred != nil {
			admitted = append(admitted, request)
		}
	}
	return admitted, deferred
}

// Wait returns once the pending read of the first chunk, if any, has been answered.
func (o *ReadOrder) Wait() {
	if read := o.pending.Load(); read != nil {
		<-read.answered
	}
}
