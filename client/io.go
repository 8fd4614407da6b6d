package client

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/fencefs/fencefs/internal/cpucache"
)

var (
	_ io.ReaderAt = (*File)(nil)
	_ io.WriterAt = (*File)(nil)
)

// Name returns the name given to Open.
func (f *File) Name() string { return f.name }

// Size returns the size of the file as this client last saw it, its own writes
// included. Client.Stat asks the server.
func (f *File) Size() int64 {
	f.inode.mutex.Lock()
	defer f.inode.mutex.Unlock()
	return int64(f.inode.size)
}

// Submit starts requests, which take effect in order: one passes another that
// waits for a server only if that changes neither result. It never blocks: when the retained writes
// reach Config.MaxRetainedBytes, or during an outage, completions are delayed
// instead. The commands of one call share a socket write.
func (f *File) Submit(requests ...*Request) {
	n := f.inode
	cpucache.PrefetchObject(n)
	n.mutex.Lock()
	n.prefetchWorkingSet()
	for _, request := range requests {
		request.initialize(f)
		f.queueRequest(request)
	}
	n.advanceAndUnlock()
}

// prefetchWorkingSet overlaps the cache misses of the next request. The search of a large extent map would use few of its lines.
func (n *inode) prefetchWorkingSet() {
	const maxExtentCount = 16
	n.log.Prefetch()
	n.links.Prefetch()
	cpucache.PrefetchSlice(n.cache.Extents[:min(len(n.cache.Extents), maxExtentCount)])
	cpucache.PrefetchSlice(n.files)
	cpucache.PrefetchSlice(n.writers)
}

func (f *File) queueRequest(request *Request) {
	f.pendingCount++
	if f.openCount == 0 {
		f.inode.complete(request, fs.ErrClosed)
	} else {
		f.inode.waiting.push(request)
	}
}

// Execute submits request, ignoring its OnComplete, and returns its ByteCount
// and result. If ctx ends first, Execute returns at once and Data is not
// accessed again. A cancelled mutation may still take effect, wholly or in
// part, before any request that is submitted later.
func (f *File) Execute(ctx context.Context, request Request) (int, error) {
	data, isCancellable := request.Data, ctx.Done() != nil
	if isCancellable {
		request.Data = slices.Clone(data)
	}
	request.initialize(f)
	err := f.waitFor(ctx, &request)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	if isCancellable && request.Operation == OperationRead {
		copy(data, request.Data[:request.ByteCount()])
	}
	return request.ByteCount(), err
}

func (f *File) newInternalRequest(operation Operation, offset, length int64) *Request {
	request := &Request{Operation: operation, Offset: offset, requestState: requestState{file: f}}
	request.setLength(length)
	return request
}

// waitFor queues an initialized request and waits for its result.
func (f *File) waitFor(ctx context.Context, request *Request) error {
	result := make(chan error, 1)
	request.OnComplete = func(_ *Request, err error) { result <- err }
	request.cancellation = ctx.Done()
	f.inode.mutex.Lock()
	f.queueRequest(request)
	f.inode.advanceAndUnlock()
	select {
	case err := <-result:
		if ctx.Err() == nil || err == nil {
			return err
		}
	case <-ctx.Done():
	}
	return newPathError(request.Operation.String(), f.name, context.Cause(ctx))
}

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(data []byte, offset int64) (int, error) {
	return f.Execute(context.Background(), Request{Operation: OperationRead, Offset: offset, Data: data})
}

// WriteAt implements io.WriterAt. The data is durable only after Sync.
func (f *File) WriteAt(data []byte, offset int64) (int, error) {
	return f.Execute(context.Background(), Request{Operation: OperationWrite, Offset: offset, Data: data})
}

// Sync returns once every earlier write, discard and zeroing is durable.
func (f *File) Sync(ctx context.Context) error {
	return f.waitFor(ctx, f.newInternalRequest(OperationSync, 0, 0))
}

// Discard performs OperationDiscard.
func (f *File) Discard(ctx context.Context, offset, length int64) error {
	return f.waitFor(ctx, f.newInternalRequest(OperationDiscard, offset, length))
}

// WriteZeroes performs OperationWriteZeroes.
func (f *File) WriteZeroes(ctx context.Context, offset, length int64) error {
	return f.waitFor(ctx, f.newInternalRequest(OperationWriteZeroes, offset, length))
}

// Allocate performs OperationAllocate.
func (f *File) Allocate(ctx context.Context, offset, length int64) error {
	return f.waitFor(ctx, f.newInternalRequest(OperationAllocate, offset, length))
}

// Truncate syncs the file and sets its size.
func (f *File) Truncate(ctx context.Context, size int64) error {
	return f.waitFor(ctx, f.newInternalRequest(operationTruncate, size, 0))
}

// ListRegions returns the data and holes from offset on. They are contiguous,
// and may cover only a prefix of length. There are none at the end of the file.
func (f *File) ListRegions(ctx context.Context, offset, length int64) ([]Region, error) {
	request := f.newInternalRequest(operationListRegions, offset, length)
	if err := f.waitFor(ctx, request); err != nil {
		return nil, err
	}
	return request.regions, nil
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
