package agent

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/agent/guest"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/cpucache"
	"github.com/fencefs/fencefs/internal/eventloop"
	"github.com/fencefs/fencefs/internal/nbd"
)

const (
	errorLogInterval = 10 * time.Second
	// sizeFetchTimeout spans an election.
	sizeFetchTimeout = 2 * time.Second
	// batchCapacity is the number of client requests that a Submit collects without an allocation.
	batchCapacity = 96
)

var clientOperations = [...]client.Operation{
	block.Read:        client.OperationRead,
	block.Write:       client.OperationWrite,
	block.Flush:       client.OperationSync,
	block.Discard:     client.OperationDiscard,
	block.WriteZeroes: client.OperationWriteZeroes,
}

// device implements block.Device and nbd.Device for one connection to an attachment.
type device struct {
	attachment *attachment
	file       *client.File
	errorLog   rate.Sometimes
	staging    stagingAccount
	// observeWrite, unless nil, is called before modifying requests.
	observeWrite func()
	// mayBeDependent holds for a shared disk until attachment.isDependent has been false.
	mayBeDependent atomic.Bool
}

func newDevice(a *attachment, observeFirstWrite func()) *device {
	d := &device{attachment: a, file: a.file.Load(), errorLog: rate.Sometimes{Interval: errorLogInterval}}
	d.staging.sharedPool = a.table.stagingPool
	d.mayBeDependent.Store(!d.file.HasAttachment() && !d.file.IsReadOnly())
	if observeFirstWrite != nil {
		d.observeWrite = sync.OnceFunc(observeFirstWrite)
	}
	return d
}

// task carries one block request as client requests: the operation or one for each buffer, an
// allocation, and a sync for FUA. Completions of one file never overlap, so it needs no lock.
type task struct {
	pendingRequest
	device          *device
	operation, sync client.Request
	staging         stagingBuffer // Replaces source.Buffers.
	pendingCount    int
	err             error
}

func (d *device) getTask(source *block.Request) *task {
	t, ok := source.DeviceState.(*task)
	if !ok {
		t = &task{pendingRequest: pendingRequest{source: source}, device: d}
		t.operation.OnComplete = t.completeRequest
		t.sync = client.Request{Operation: client.OperationSync, IsPartial: true, OnComplete: t.operation.OnComplete}
		source.DeviceState = t
	}
	return t
}

func describeFile(file *client.File) block.Properties {
	return block.Properties{Size: file.Size(), IsReadOnly: file.IsReadOnly()}
}

// fetchProperties describes the open file with its present size. While no server answers it
// uses the last size that it fetched, so that a guest can reconnect during an outage.
func (a *attachment) fetchProperties(ctx context.Context) block.Properties {
	ctx, cancel := context.WithTimeout(ctx, sizeFetchTimeout)
	defer cancel()
	file := a.file.Load()
	if size, err := file.FetchSize(ctx); err == nil {
		a.fetchedSize.Store(&size)
	}
	properties := describeFile(file)
	if size := a.fetchedSize.Load(); size != nil {
		properties.Size = *size
	}
	return properties
}

func (d *device) GetProperties() block.Properties { return describeFile(d.file) }

func isModifying(request *block.Request) bool { return request.Operation.IsModifying() }

// checkDependentRequests refuses even a flush, so that the memory cannot pass as current by a migration or another save.
func (d *device) checkDependentRequests(requests []*block.Request) (isAdmitted bool) {
	if !slices.ContainsFunc(requests, func(request *block.Request) bool { return request.Operation != block.Read }) {
		return true
	}
	isDependent := d.attachment.isDependent()
	d.mayBeDependent.Store(isDependent)
	return !isDependent
}

func (d *device) Submit(requests []*block.Request) { d.attachment.throttle.Submit(d, requests) }

// Start implements throttle.Sink.
func (d *device) Start(requests []*block.Request) {
	if d.attachment.getAccess() == guest.Refused || d.mayBeDependent.Load() && !d.checkDependentRequests(requests) {
		failRequests(requests, syscall.EIO)
		return
	}
	if len(requests) == 0 {
		return
	}
	if t, ok := requests[0].DeviceState.(*task); ok {
		cpucache.PrefetchObject(t)
	}
	batch, now := make([]*client.Request, 0, batchCapacity), time.Now()
	if d.observeWrite != nil && slices.ContainsFunc(requests, isModifying) {
		d.observeWrite()
	}
	for _, source := range requests {
		// Zeroing a part of a sector reads and rewrites it, exactly as a write does.
		if source.Flags&block.FastOnly != 0 && source.Length < base.SectorSize {
			source.Completer.Complete(syscall.ENOTSUP)
			continue
		}
		t, previousCount := d.getTask(source), len(batch)
		batch = t.appendOperation(batch)
		if source.Flags&block.Allocate != 0 {
			batch = append(batch, &client.Request{
				Operation: client.OperationAllocate, Offset: source.Offset, Length: source.Length, OnComplete: t.operation.OnComplete,
			})
		}
		if source.Flags&block.FUA != 0 {
			t.sync.Offset, t.sync.Length = source.Offset, source.Length
			batch = append(batch, &t.sync)
		}
		t.pendingCount, t.err = len(batch)-previousCount, nil
		d.attachment.pending.add(&t.pendingRequest, now)
	}
	d.file.Submit(batch...)
}

func (t *task) appendOperation(batch []*client.Request) []*client.Request {
	source, operation := t.source, &t.operation
	operation.Operation, operation.Offset, operation.Length = clientOperations[source.Operation], source.Offset, source.Length
	operation.MayDeallocate = source.Flags&block.MayDeallocate != 0
	switch {
	case len(source.Buffers) == 0:
	case len(source.Buffers) == 1:
		operation.Data = source.Buffers[0]
	case t.acquireStaging():
		operation.Data = *t.staging.data
	default:
		parts, offset := make([]client.Request, len(source.Buffers)), source.Offset
		for index, buffer := range source.Buffers {
			parts[index] = client.Request{Operation: operation.Operation, Offset: offset, Data: buffer, OnComplete: operation.OnComplete}
			batch, offset = append(batch, &parts[index]), offset+int64(len(buffer))
		}
		return batch
	}
	return append(batch, operation)
}

func (t *task) acquireStaging() (isStaged bool) {
	t.staging = t.device.staging.acquireBuffer(t.source)
	if t.staging.data != nil && t.source.Operation == block.Write {
		block.GatherBuffers(*t.staging.data, t.source.Buffers)
	}
	return t.staging.data != nil
}

// releaseStaging delivers only a successful read, because the buffer has held other images' data.
func (t *task) releaseStaging() {
	if t.source.Operation == block.Read && t.err == nil {
		block.ScatterBuffer(t.source.Buffers, *t.staging.data)
	}
	t.device.staging.releaseBuffer(t.staging)
	t.staging = stagingBuffer{}
}

func (t *task) completeRequest(request *client.Request, err error) {
	request.Data = nil // An idle task must not pin a payload buffer.
	if t.err == nil {
		t.err = err
	}
	t.pendingCount--
	switch {
	case t.pendingCount > 0:
	case t.staging.data != nil && t.source.Operation == block.Read && t.source.Length >= minBackgroundCopySize:
		eventloop.StartGoroutine(t.finish)
	default:
		t.finish()
	}
}

func (t *task) finish() {
	if t.staging.data != nil {
		t.releaseStaging()
	}
	a := t.device.attachment
	a.pending.remove(&t.pendingRequest)
	a.counters[t.source.Operation].addRequest(t.source.Length, time.Since(t.startTime))
	if a.isBarred.Load() && t.err == nil && isModifying(t.source) {
		a.isBarred.Store(false) // An operator has given the image back.
	}
	t.source.Completer.Complete(t.device.convertError(t.err))
}

func (d *device) ListRegions(ctx context.Context, offset, length int64) ([]nbd.Region, nbd.Errno) {
	regions, err := d.file.ListRegions(ctx, offset, length)
	converted := make([]nbd.Region, len(regions))
	for index, region := range regions {
		converted[index] = nbd.Region{Length: region.Length, IsHole: region.IsHole}
	}
	return converted, nbd.ConvertErrno(d.convertError(err))
}

func (d *device) convertError(err error) syscall.Errno {
	if err == nil {
		return 0
	}
	d.errorLog.Do(func() { d.attachment.logFailure("request failed", err) })
	switch {
	case errors.Is(err, client.ErrNoSpace), errors.Is(err, syscall.ENOSPC): // The pool, or the runtime directory.
		return syscall.ENOSPC
	case errors.Is(err, client.ErrOwnershipLost):
		d.attachment.isBarred.Store(true)
		return syscall.EPERM
	case errors.Is(err, client.ErrPinned), errors.Is(err, client.ErrInUse), errors.Is(err, fs.ErrPermission):
		return syscall.EPERM
	case errors.Is(err, io.EOF): // An ordinary file has been truncated.
		return syscall.EINVAL
	case errors.Is(err, client.ErrDataLost):
		d.attachment.isBarred.Store(true)
	}
	return syscall.EIO
}
