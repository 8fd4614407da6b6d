// Package nbd is a server for the fixed newstyle Network Block Device protocol,
// with structured replies and the block status of base:allocation and of dirty bitmaps.
//
// It passes a Device every request that one socket read delivered, and answers
// the requests that completed meanwhile in one socket write.
package nbd

import (
	"bufio"
	"context"
	"errors"
	"net"
	"time"

	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/rawsocket"
)

// Limits of one connection.
const (
	// MaxPayloadLength bounds a read or a write.
	MaxPayloadLength = 32 << 20
	// The server stops reading while this many requests or payload bytes are unanswered.
	maxPendingCount  = 1024
	maxPendingLength = 2 * MaxPayloadLength
	// maxFreeCount bounds the answered requests that are kept for reuse.
	maxFreeCount = 128

	maxOptionLength   = 16 << 10
	optionTimeout     = 30 * time.Second
	receiveBufferSize = 128 << 10
)

// Exports is the set of devices that one client may use.
type Exports interface {
	// ListNames returns the name of every export.
	ListNames(ctx context.Context) ([]string, error)
	// DescribeExport returns the properties of an export without opening it.
	DescribeExport(ctx context.Context, name string) (Properties, error)
	// OpenDevice opens the export that the client selected. It succeeds at most
	// once per connection. The client is shown the text of an error.
	OpenDevice(ctx context.Context, name string) (Device, error)
}

// TransmissionObserver is Exports that needs the end of the handshake.
type TransmissionObserver interface {
	// HandleTransmission precedes the first request. size is what the client has been told.
	HandleTransmission(size int64)
}

// Properties are what a client is told about an export.
type Properties = block.Properties

// Device is an open export. Its requests are inside the size that it had when it was opened.
type Device interface {
	block.Device
	// ListRegions describes a prefix of the given range, which is empty only if the device has shrunk.
	ListRegions(ctx context.Context, offset, length int64) ([]Region, Errno)
}

// Drainer is a Device that can need the remaining requests of a client that sends no more.
type Drainer interface {
	// GetDrainContext returns a context that may end only after the client has shut down its side of the socket. The server then
	// submits each remaining modification and flush without waiting for the device or the client. The socket's buffer bounds their memory.
	GetDrainContext() context.Context
	// HandleDrained follows the submission of the connection's last modification or flush.
	HandleDrained()
}

// Region is a run of data, or a hole that reads as zeros.
type Region struct {
	Length int64
	IsHole bool
}

// errDisconnect is the client's orderly end of a connection.
var errDisconnect = errors.New("client disconnected")

// Serve speaks NBD on conn until the client leaves or ctx ends, and closes conn.
// It returns nil only after NBD_CMD_DISC or NBD_OPT_ABORT. Unless ctx has ended,
// every request has completed by then. Otherwise exports gets the connection, if it is a Keeper.
func Serve(ctx context.Context, conn net.Conn, exports Exports, budget *MemoryBudget) error {
	socket := rawsocket.New(conn)
	closeSocket := func() { _ = socket.Close() }
	defer closeSocket()
	stopClosing := context.AfterFunc(ctx, closeSocket)

	h := handshake{socket: socket, reader: bufio.NewReaderSize(socket, receiveBufferSize), exports: exports}
	defer h.closeBitmaps()
	err := h.negotiate(ctx)
	stopClosing()
	if err == nil {
		err = newTransmission(ctx, &h, budget).serveRequests(ctx)
	}
	return ignoreDisconnect(err)
}

func ignoreDisconnect(err error) error {
	if errors.Is(err, errDisconnect) {
		return nil
	}
	return err
}
