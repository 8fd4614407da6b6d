package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/vhostuser/frontend"
)

// Attachment is an open image whose every request is recorded. It is not safe
// for concurrent use. Its methods block; an Engine drives it asynchronously.
type Attachment struct {
	// IsInvolved, unless it is nil, tells whether an event has affected the image.
	IsInvolved *atomic.Bool
	// WaitsForSpace repeats a request that fails for lack of space, like a guest that QEMU pauses and the operator resumes.
	WaitsForSpace bool

	device      Device
	recorder    *history.Recorder
	granuleSize int64
	// unsynced holds the acknowledged writes after which no sync was issued.
	unsynced []acknowledgedWrite
}

type acknowledgedWrite struct {
	write        history.Write
	dueTime      time.Duration
	dataSize     uint32
	isAllocation bool
}

// request is a reusable request with its buffers.
type request struct {
	client.Request
	acknowledgedWrite
	complete   func(error)
	err        error
	stream     *stream // Nil for a blocking request.
	attachment *Attachment

	buffer        []byte
	command       *initiator.Command // Only for an ISCSIDevice.
	virtioRequest frontend.Request   // Only for a VhostUserDevice.
	read          history.Read
	covered       []acknowledgedWrite // What a sync saves.
}

const noSpaceRetryInterval = 100 * time.Millisecond

func newRequest(onComplete func(*request)) *request {
	r := new(request)
	r.complete = func(err error) {
		if err != nil && r.attachment.WaitsForSpace && (errors.Is(err, client.ErrNoSpace) || errors.Is(err, syscall.ENOSPC)) {
			time.AfterFunc(noSpaceRetryInterval, func() { r.attachment.device.submit(r) })
			return
		}
		r.err = err
		onComplete(r)
	}
	r.OnComplete = func(_ *client.Request, err error) { r.complete(err) }
	return r
}

// NewAttachment starts recording the requests to device in journal.
func NewAttachment(device Device, journal *history.Journal, description history.Attachment) *Attachment {
	return &Attachment{device: device, recorder: journal.NewRecorder(description), granuleSize: int64(description.GranuleSize)}
}

// Handle identifies a in its journal.
func (a *Attachment) Handle() history.Handle { return a.recorder.Handle() }

// Recorder returns the recorder of a.
func (a *Attachment) Recorder() *history.Recorder { return a.recorder }

// Write writes new data to span.
func (a *Attachment) Write(ctx context.Context, span history.Span) error {
	return a.executeRequest(ctx, client.OperationWrite, span)
}

// Read reads and checks spans. A wrong result is a violation in the journal, not an error.
func (a *Attachment) Read(ctx context.Context, spans ...history.Span) error {
	for _, span := range spans {
		err := a.executeRequest(ctx, client.OperationRead, span)
		if err != nil {
			return err
		}
	}
	return nil
}

// Save writes spans, and then syncs them and all earlier writes.
func (a *Attachment) Save(ctx context.Context, spans ...history.Span) error {
	for _, span := range spans {
		if err := a.Write(ctx, span); err != nil {
			return err
		}
	}
	return a.executeRequest(ctx, client.OperationSync, history.Span{})
}

// Close closes the device, and records any error.
func (a *Attachment) Close(ctx context.Context) {
	if err := a.device.Close(ctx); err != nil {
		a.recorder.RecordError(fmt.Errorf("close: %w", err))
	}
}

type blockingRequest struct {
	*request
	completed chan struct{}
}

var blockingRequests = sync.Pool{New: func() any {
	completed := make(chan struct{}, 1)
	return &blockingRequest{newRequest(func(*request) { completed <- struct{}{} }), completed}
}}

// executeRequest leaves the request in flight, with an unknown outcome, if ctx ends first.
func (a *Attachment) executeRequest(ctx context.Context, operation client.Operation, span history.Span) error {
	r := blockingRequests.Get().(*blockingRequest)
	a.beginRequest(r.request, operation, span)
	select {
	case <-r.completed:
		defer blockingRequests.Put(r)
		return a.endRequest(r.request)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (a *Attachment) beginRequest(r *request, operation client.Operation, span history.Span) {
	r.attachment = a
	r.Operation, r.Offset, r.Length, r.Data = operation, int64(span.Offset), int64(span.GranuleCount)*a.granuleSize, nil
	if operation == client.OperationRead || operation == client.OperationWrite {
		r.buffer = slices.Grow(r.buffer, int(r.Length))
		r.Data = r.buffer[:r.Length]
	}
	switch operation {
	case client.OperationRead:
		invalidateSectors(r.Data)
		a.recorder.BeginRead(&r.read, span)
	case client.OperationWrite:
		r.write = a.recorder.BeginWrite(span, r.Data)
	case client.OperationSync:
		r.covered, a.unsynced = a.unsynced, r.covered[:0]
	default:
		r.write = a.recorder.BeginZeroing(span)
	}
	a.device.submit(r)
}

// invalidateSectors keeps the previous contents of data from passing as the result of a read.
func invalidateSectors(data []byte) {
	for offset := 0; offset < len(data); offset += base.SectorSize {
		copy(data[offset:], "NOT READ")
	}
}

var operationNames = [...]string{
	client.OperationRead: "read", client.OperationWrite: "write", client.OperationSync: "sync",
	client.OperationDiscard: "discard", client.OperationWriteZeroes: "write_zeroes",
}

func (a *Attachment) endRequest(r *request) error {
	switch {
	case r.err != nil:
		err := fmt.Errorf("%s of %d bytes at offset %d: %w", operationNames[r.Operation], r.Length, r.Offset, r.err)
		a.recorder.RecordError(err)
		return err
	case r.Operation == client.OperationRead:
		a.recorder.EndRead(&r.read, r.Data)
	case r.Operation == client.OperationSync:
		for _, covered := range r.covered {
			a.recorder.SaveWrite(covered.write)
		}
	default:
		a.recorder.AcknowledgeWrite(r.write)
		r.dataSize = uint32(len(r.Data))
		a.unsynced = append(a.unsynced, r.acknowledgedWrite)
	}
	return nil
}
