package agent

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nbd"
)

const errorLogInterval = 10 * time.Second

var operationsByCommand = [...]client.Operation{
	nbd.CommandRead:        client.OperationRead,
	nbd.CommandWrite:       client.OperationWrite,
	nbd.CommandFlush:       client.OperationSync,
	nbd.CommandTrim:        client.OperationDiscard,
	nbd.CommandWriteZeroes: client.OperationWriteZeroes,
}

// device implements nbd.Device for one connection to an attachment.
type device struct {
	attachment *attachment
	file       *client.File
	batch      []*client.Request
	errorLog   rate.Sometimes
	// observeWrite, unless nil, is called before the first modifying request.
	observeWrite func()
}

func newDevice(a *attachment, observeWrite func()) *device {
	return &device{attachment: a, file: a.file.Load(), errorLog: rate.Sometimes{Interval: errorLogInterval}, observeWrite: observeWrite}
}

// task carries one NBD request as client requests: the operation, an allocation
// for NO_HOLE, and a sync for FUA. Completions of one file never overlap, so it needs no lock.
type task struct {
	device          *device
	source          *nbd.Request
	operation, sync client.Request
	startTime       time.Time
	pendingCount    int
	err             error
}

func (d *device) getTask(source *nbd.Request) *task {
	t, ok := source.DeviceState.(*task)
	if !ok {
		t = &task{device: d, source: source}
		t.operation.OnComplete = t.completeRequest
		t.sync = client.Request{Operation: client.OperationSync, OnComplete: t.completeRequest}
		source.DeviceState = t
	}
	return t
}

func describeFile(file *client.File) nbd.Properties {
	return nbd.Properties{Size: file.Size(), IsReadOnly: file.IsReadOnly()}
}

func (d *device) GetProperties() nbd.Properties { return describeFile(d.file) }

func isModifying(request *nbd.Request) bool {
	return request.Command != nbd.CommandRead && request.Command != nbd.CommandFlush
}

func (d *device) Submit(requests []*nbd.Request) {
	if d.observeWrite != nil && slices.ContainsFunc(requests, isModifying) {
		d.observeWrite()
		d.observeWrite = nil
	}
	d.batch = d.batch[:0]
	now := time.Now()
	for _, source := range requests {
		// Zeroing a part of a sector reads and rewrites it, exactly as a write does.
		if source.MustBeFast() && source.Length < base.SectorSize {
			source.Complete(nbd.ENOTSUP)
			continue
		}
		t := d.getTask(source)
		t.operation.Operation = operationsByCommand[source.Command]
		t.operation.Offset, t.operation.Length, t.operation.Data = source.Offset, source.Length, source.Data
		t.startTime, t.pendingCount, t.err = now, 1, nil
		d.batch = append(d.batch, &t.operation)
		if source.MustAllocate() {
			t.pendingCount++
			d.batch = append(d.batch, &client.Request{
				Operation: client.OperationAllocate, Offset: source.Offset, Length: source.Length, OnComplete: t.completeRequest,
			})
		}
		if source.IsFUA() {
			t.pendingCount++
			d.batch = append(d.batch, &t.sync)
		}
	}
	d.file.Submit(d.batch...)
}

func (t *task) completeRequest(request *client.Request, err error) {
	request.Data = nil // An idle task must not pin a payload buffer.
	if t.err == nil {
		t.err = err
	}
	if t.pendingCount--; t.pendingCount == 0 {
		a := t.device.attachment
		a.counters[t.source.Command].addRequest(t.source.Length, time.Since(t.startTime))
		if a.isBarred.Load() && t.err == nil && isModifying(t.source) {
			a.isBarred.Store(false) // An operator has given the image back.
		}
		t.source.Complete(t.device.convertError(t.err))
	}
}

func (d *device) ListRegions(ctx context.Context, offset, length int64) ([]nbd.Region, nbd.Errno) {
	regions, err := d.file.ListRegions(ctx, offset, length)
	converted := make([]nbd.Region, len(regions))
	for index, region := range regions {
		converted[index] = nbd.Region{Length: region.Length, IsHole: region.IsHole}
	}
	return converted, d.convertError(err)
}

func (d *device) convertError(err error) nbd.Errno {
	if err == nil {
		return nbd.Success
	}
	d.errorLog.Do(func() { d.attachment.logFailure("NBD request failed", err) })
	switch {
	case errors.Is(err, client.ErrNoSpace), errors.Is(err, syscall.ENOSPC): // The pool, or the runtime directory.
		return nbd.ENOSPC
	case errors.Is(err, client.ErrOwnershipLost):
		d.attachment.isBarred.Store(true)
		return nbd.EPERM
	case errors.Is(err, client.ErrPinned), errors.Is(err, client.ErrInUse), errors.Is(err, fs.ErrPermission):
		return nbd.EPERM
	case errors.Is(err, io.EOF): // An ordinary file has been truncated.
		return nbd.EINVAL
	case errors.Is(err, client.ErrDataLost):
		d.attachment.isBarred.Store(true)
	}
	return nbd.EIO
}
