// Package keeper keeps NBD connections and idle vhost-user connections open while the agent restarts.
//
// QEMU 7.2 removes its handlers permanently if it loses a connection while the device's rings are
// stopped, as they are in a paused guest and in the destination of a migration. The guest's disk
// then hangs, at once or at the agent's next restart. So a small process holds a duplicate of
// each such connection, and gives it to the next agent. See journal/decisions/vhost-user-reconnection.md.
//
// A keeper outlives upgrades of the agent, so its messages must stay compatible.
package keeper

import (
	"errors"
	"maps"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
)

// The messages have the framing of vhost-user, and a connectionID as their payload.
// Since release 0.5.0 an expiry follows it, in Unix seconds. One that is not positive means none.
const (
	// requestHold carries the files of a connection. The keeper starts each conversation with one for each that it has.
	requestHold protocol.Request = iota + 1
	requestRelease
	// requestEndOfList follows the keeper's messages.
	requestEndOfList
)

const (
	// listenerDescriptor and socketFileDescriptor are exec.Cmd.ExtraFiles. The second is an O_PATH descriptor of the listener's file.
	listenerDescriptor   = 3
	socketFileDescriptor = 4
	pruneInterval        = 200 * time.Millisecond
)

// connectionID is the inode number of a connection's socket.
type connectionID uint64

// heldConnections has the last requestHold of each connection, and owns its files.
type heldConnections map[connectionID]protocol.Message

func (held heldConnections) applyMessage(id connectionID, message protocol.Message) {
	previous := held[id]
	previous.CloseFiles()
	delete(held, id)
	if message.Request == requestHold && len(message.Files) > 0 {
		held[id] = message
	}
}

// Run is the keeper's process. It serves one agent at a time, and returns once it has neither an agent nor a connection.
func Run() error {
	generic, err := net.FileListener(os.NewFile(listenerDescriptor, "listener"))
	listener, isUnix := generic.(*net.UnixListener)
	if !isUnix {
		return errors.Join(errors.New("only the agent can start this command"), err)
	}
	held := heldConnections{}
	for {
		agent, err := acceptWithTimeout(listener)
		removeClosedConnections(held, err != nil && isUnlinked(socketFileDescriptor))
		switch {
		case err == nil:
			serveAgent(agent, held)
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return err
		case len(held) == 0:
			return nil
		}
	}
}

func acceptWithTimeout(listener *net.UnixListener) (*net.UnixConn, error) {
	err := listener.SetDeadline(time.Now().Add(pruneInterval))
	if err != nil {
		return nil, err
	}
	return listener.AcceptUnix()
}

func isUnlinked(descriptor int) bool {
	var status unix.Stat_t
	return unix.Fstat(descriptor, &status) == nil && status.Nlink == 0
}

// isUnreachable means that no agent can connect any more, so that no expiry is worth waiting for.
func removeClosedConnections(held heldConnections, isUnreachable bool) {
	maps.DeleteFunc(held, func(_ connectionID, message protocol.Message) bool {
		eventCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(message.Files[0]), Events: unix.POLLHUP}}, 0) // A half-closed one awaits replies.
		isOver := eventCount > 0 || hasExpired(message, isUnreachable)
		if isOver {
			message.CloseFiles()
		}
		return isOver
	})
}

func hasExpired(message protocol.Message, isUnreachable bool) bool {
	var expiry int64
	return message.Decode(new(connectionID), &expiry) == nil && expiry > 0 && (isUnreachable || time.Now().Unix() >= expiry)
}

// serveAgent continues to read after a failed write, because a dead agent may have left messages.
func serveAgent(agent *net.UnixConn, held heldConnections) {
	defer func() { _ = agent.Close() }()
	for _, message := range held {
		_ = protocol.WriteMessage(agent, message)
	}
	_ = protocol.WriteMessage(agent, protocol.NewMessage(requestEndOfList, 0))
	for {
		var id connectionID
		message, err := protocol.ReadMessage(agent)
		if err == nil {
			err = message.Decode(&id)
		}
		if err != nil {
			message.CloseFiles()
			return
		}
		held.applyMessage(id, message)
	}
}
