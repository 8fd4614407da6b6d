package daemon

import (
	"context"
	"math/rand/v2"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fencefs/fencefs/internal/pathmtu"
)

// Machine is what a server or a unit uses of its machine, besides its directories.
// Open selects the real one. test/cluster replaces it before the daemon runs.
type Machine struct {
	Network Network
	// NewRandom returns a new generator for decisions of timing.
	NewRandom func() *rand.Rand
	// LogFS, unless it is nil, holds the Raft log instead of the data directory.
	LogFS vfs.FS
	// WaitForDisk precedes each write of a unit's state file. It returns at once on a real machine.
	WaitForDisk func()
	// IgnoresMirrorSilence keeps a primary's stream to a silent secondary while it returns true. It is nil on a real machine.
	IgnoresMirrorSilence func() bool
}

// Network opens TCP connections.
type Network interface {
	Listen(address string) (net.Listener, error)
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
	// SetDeliveryTimeout makes a dialed conn fail once sent data stays unacknowledged for timeout.
	SetDeliveryTimeout(conn net.Conn, timeout time.Duration) error
}

// NewRealMachine returns the machine of this process.
func NewRealMachine() Machine {
	return Machine{
		Network:     realNetwork{},
		NewRandom:   func() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) },
		WaitForDisk: func() {},
	}
}

type realNetwork struct{}

func (realNetwork) Listen(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return newScreeningListener(listener), nil
}

func (realNetwork) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return pathmtu.Dial(ctx, network, address)
}

func (realNetwork) SetDeliveryTimeout(conn net.Conn, timeout time.Duration) error {
	return pathmtu.SetDeliveryTimeout(conn.(*net.TCPConn), timeout)
}
