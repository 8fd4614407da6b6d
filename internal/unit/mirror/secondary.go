package mirror

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/store"
)

const (
	maxConnectionCount = 16
	helloTimeout       = 5 * time.Second
)

// BecomeSecondary accepts a stream from the primary of assignment, and from no
// other. The caller has drained all calls of Write and Deallocate.
func (v *Volume) BecomeSecondary(assignment control.MirrorAssignment) {
	v.Resign()
	v.changes.Store(nil)
	v.requiredLink.Store(nil)
	v.locks.excludeChanges(v.getBounds())() // Waits for any repair in progress.
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.state, v.assignment = control.MirrorSecondary, assignment
}

// Serve accepts streams until ctx ends. It returns once they have ended too, which Resign forces.
func (v *Volume) Serve(ctx context.Context, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var group errgroup.Group
	group.SetLimit(maxConnectionCount)
	for {
		conn, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return group.Wait()
		case err != nil:
			v.options.Logger.Warn("cannot accept a mirror connection", "error", err)
			time.Sleep(reconnectInterval)
		default:
			group.Go(func() error {
				socket := newMonitoredSocket(conn, v.options.Gate)
				if err := v.serveStream(socket); err != nil {
					v.options.Logger.Debug("refused a mirror stream", "address", conn.RemoteAddr(), "error", err)
				}
				_ = socket.Close()
				return nil
			})
		}
	}
}

// serveStream returns an error if it did not accept the stream.
func (v *Volume) serveStream(socket *monitoredSocket) error {
	timer := time.AfterFunc(helloTimeout, func() { _ = socket.Close() })
	transport, err := openTransport(socket, roleSecondary, v.options.Credentials.NewServerConfig(pki.RoleUnit), v.listProtocols())
	var hello record
	if err == nil {
		hello, err = transport.reader.readRecord()
	}
	timer.Stop()
	if err != nil {
		return err
	}
	if err := v.claimStream(socket, transport.peerName, hello); err != nil {
		refusal := record{recordType: recordReply, id: hello.id, payload: []byte(err.Error())}
		return errors.Join(err, transport.send(refusal.appendTo(nil)))
	}
	defer v.releaseStream()

	applier := applier{Volume: v, outbox: newOutbox(transport)}
	go applier.outbox.runSender(func() {})
	applier.sendReply(record{id: hello.id, value: uint64(v.store.FlushCounter())})
	v.options.Logger.Info("stream from the primary ended", "epoch", hello.value, "error", applier.run())
	return nil
}

func (v *Volume) claimStream(stream net.Conn, peerName string, hello record) error {
	err := v.checkHello(hello)
	if err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	switch {
	case uint64(hello.offset) > v.store.Size():
		return fmt.Errorf("size %d is below the primary's size %d", v.store.Size(), hello.offset)
	case v.state != control.MirrorSecondary || v.assignment.Epoch != control.Epoch(hello.value) || v.assignment.Peer.Name != peerName:
		return fmt.Errorf("this replica is not the secondary of %s in epoch %d", peerName, hello.value)
	case v.stream != nil:
		return errors.New("the previous stream is still open")
	}
	v.stream = stream
	v.workers.Add(1)
	return nil
}

func (v *Volume) releaseStream() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.stream = nil
	v.workers.Done()
}

// applier is the secondary's end of one stream.
type applier struct {
	*Volume
	outbox      *outbox
	comparisons errgroup.Group
	// prefetchedCount records after the current one have been seen by prefetchWrites.
	prefetchedCount int
	prefetchExtents [32]base.DeviceRange
}

// run applies records in order. Any error ends the stream, so that the secondary
// never acknowledges anything after a change that it failed to make.
func (a *applier) run() error {
	a.comparisons.SetLimit(2 * concurrentChunkCount) // Of a resynchronization and a scrub.
	defer func() {
		_ = a.outbox.socket.Close()
		_ = a.comparisons.Wait()
	}()
	for {
		message, err := a.outbox.reader.readRecord()
		if err == nil {
			a.prefetchWrites()
			err = a.applyRecord(&message)
		}
		if err != nil {
			return err
		}
	}
}

// prefetchWrites is called for each record. It announces the writes that follow
// to the store, which would otherwise read partly written blocks one at a time.
func (a *applier) prefetchWrites() {
	if a.prefetchedCount--; a.prefetchedCount <= 0 {
		var extents []base.DeviceRange
		extents, a.prefetchedCount = a.outbox.reader.peekWrites(a.prefetchExtents[:])
		a.store.Prefetch(extents)
	}
}

func (a *applier) applyRecord(message *record) error {
	switch message.recordType {
	case recordHeartbeat:
	case recordWrite, recordDeallocate:
		return message.applyTo(a.store)
	case recordInvalidate:
		return a.store.InvalidateBlock(message.offset)
	case recordState:
		return a.options.Owner.AdoptState(message.payload)
	case recordFlush:
		a.startFlush(message.id, base.FlushCounter(message.value))
	case recordConfirm:
		a.sendReply(record{id: message.id})
	case recordCompare:
		a.startComparison(message.id, message.getRange(), bytes.Clone(message.payload))
	case recordFetch:
		buffer := chunkBuffers.Get().(*[chunkSize]byte)
		defer chunkBuffers.Put(buffer)
		a.sendReply(record{id: message.id, payload: a.readRange(message.getRange(), buffer)})
	default:
		return fmt.Errorf("unknown mirror record type %d", message.recordType)
	}
	return nil
}

// startComparison reads while later records are applied, which cannot hide a
// stale byte (see resynchronize). In order, each read would stall all writes.
func (a *applier) startComparison(id uint64, extent base.DeviceRange, expected []byte) {
	a.comparisons.Go(func() error {
		buffer := chunkBuffers.Get().(*[chunkSize]byte)
		defer chunkBuffers.Put(buffer)
		reply := record{id: id}
		if digest := sha256.Sum256(a.readRange(extent, buffer)); bytes.Equal(digest[:], expected) {
			reply.value = 1
		}
		a.sendReply(reply)
		return nil
	})
}

func (a *applier) startFlush(id uint64, minimumCounter base.FlushCounter) {
	acknowledge := func(_ base.FlushCounter, err error) {
		if err != nil {
			a.options.Logger.Error("cannot flush the primary's writes", "error", err)
			_ = a.outbox.socket.Close()
			return
		}
		a.options.AcknowledgedCounter.Raise(uint64(minimumCounter))
		a.sendReply(record{id: id})
	}
	a.store.RaiseFlushCounter(minimumCounter)
	if counter, isComplete := a.store.Flush(store.FlushWaiterFunc(acknowledge)); isComplete {
		acknowledge(counter, nil)
	}
}

// readRange returns at most one chunk, or nil if extent is unreadable.
func (a *applier) readRange(extent base.DeviceRange, buffer *[chunkSize]byte) []byte {
	data := buffer[:min(extent.Length(), chunkSize)]
	if err := a.Read(data, extent.Start); err != nil {
		a.options.Logger.Warn("cannot read a range for the primary", "offset", extent.Start, "error", err)
		return nil
	}
	return data
}

func (a *applier) sendReply(reply record) {
	reply.recordType = recordReply
	a.outbox.enqueue(reply)
	a.outbox.wakeSender()
}
