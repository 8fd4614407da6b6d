package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
)

// An agent that stops in order gives the keeper two files for each NBD connection: its socket, and a memfd with its heldNBDState as JSON.
// See journal/decisions/current-hypervisors.md.
const (
	handoverConnectionIndex = iota
	handoverStateIndex
	handoverFileCount
)

// nbdHoldTimeout is how long a client waits for an agent that does not return.
const nbdHoldTimeout = 10 * time.Minute

type heldNBDState struct {
	nbd.State
	Guard guardProgress `json:"guard"`
}

// KeepConnection implements nbd.Keeper.
func (c *connection) KeepConnection(descriptor int, state nbd.State) error {
	endEvent := int16(unix.POLLHUP)
	if c.hasSibling.Load() || c.drainContext.Err() != nil { // The next agent would not know what a sibling has overwritten.
		endEvent = unix.POLLRDHUP
	}
	if c.opened == nil || hasPollEvent(uintptr(descriptor), endEvent) {
		return nil
	}
	err := c.server.holdNBDConnection(descriptor, heldNBDState{state, c.getGuardProgress()})
	c.opened.logFailure("cannot pass an NBD connection to the next agent, so its client must reconnect", err)
	return err
}

func (s *server) holdNBDConnection(descriptor int, state heldNBDState) error {
	stateDescriptor, err := unix.MemfdCreate("nbd-state", unix.MFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("memfd_create", err)
	}
	stateFile := os.NewFile(uintptr(stateDescriptor), "NBD state")
	defer func() { _ = stateFile.Close() }()
	if err = json.NewEncoder(stateFile).Encode(state); err != nil {
		return err
	}
	files := []int{handoverConnectionIndex: descriptor, handoverStateIndex: stateDescriptor}
	return s.keeper.Hold(files, time.Now().Add(nbdHoldTimeout))
}

// isNBDHandover tells the files of holdNBDConnection from those of a vhost-user connection, which are all sockets.
func isNBDHandover(files []int) bool {
	var status unix.Stat_t
	return len(files) == handoverFileCount && unix.Fstat(files[handoverStateIndex], &status) == nil && status.Mode&unix.S_IFMT == unix.S_IFREG
}

// adoptNBDConnection closes files. If the agent ends before it has used the connection, the keeper still has it.
func (s *server) adoptNBDConnection(files []int, sockets *socketTable, sharedSocketPath string) {
	stateFile := os.NewFile(uintptr(files[handoverStateIndex]), "NBD state")
	defer func() { _ = stateFile.Close() }()
	descriptor := files[handoverConnectionIndex]
	releaseHold := func() { // A second descriptor would hide the connection's end from its client.
		if descriptor >= 0 {
			s.keeper.Release(descriptor)
			_ = unix.Close(descriptor)
			descriptor = -1
		}
	}
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	var conn *net.UnixConn
	if err == nil {
		conn, err = protocol.NewConnection(duplicate)
	}
	if err == nil {
		defer func() { _ = conn.Close() }()
		err = s.resumeNBDConnection(conn, stateFile, sockets, sharedSocketPath, releaseHold)
	}
	if s.ctx.Err() != nil {
		return
	}
	releaseHold()
	if err != nil {
		s.reportRefusal(fmt.Errorf("NBD connection of the previous agent: %w", err))
	}
}

// resumeNBDConnection applies every check of a reconnection, and never creates an attachment.
func (s *server) resumeNBDConnection(conn *net.UnixConn, stateFile *os.File, sockets *socketTable, sharedSocketPath string, releaseHold func()) error {
	if !s.waitUntilReady() {
		return context.Cause(s.ctx)
	}
	var state heldNBDState
	if err := json.NewDecoder(io.NewSectionReader(stateFile, 0, math.MaxInt64)).Decode(&state); err != nil {
		return fmt.Errorf("read its state: %w", err)
	}
	path := conn.LocalAddr().String()
	socket := sockets.findSocket(path)
	if socket == nil && path != sharedSocketPath {
		return fmt.Errorf("socket %s is detached", path)
	}
	c, err := s.admitConnection(conn, socket)
	if err != nil {
		return err
	}
	c.isAdopted, c.heldGuard = true, state.Guard
	commit := func() error {
		// A client that has half-closed the connection may have overwritten the ranges of state.Input through another one. A later one drains this first.
		if !c.canReceiveReplies() || !c.isOpen() && c.opened != nil && c.opened.connectionCount.Load() > 1 {
			return errors.New("the client has closed the connection of the previous agent")
		}
		defer releaseHold()
		return stateFile.Truncate(0) // A keeper that misses the release then has no requests to repeat.
	}
	c.serveNBD(func() error { return nbd.Resume(s.ctx, c.conn, c, s.memory, state.State, commit) })
	return nil
}
