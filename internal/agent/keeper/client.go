package keeper

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
)

const (
	// CommandName is the subcommand of 'fencefs agent' that calls Run.
	CommandName = "keep-connections"

	// replyTimeout bounds every call's wait for the keeper.
	replyTimeout    = 10 * time.Second
	restartInterval = 200 * time.Millisecond
)

// Client is the agent's side. It starts a keeper when it first needs one, and replaces one that ends.
type Client struct {
	// Dial connects to the keeper's socket, and Listen replaces it.
	Dial   func() (*net.UnixConn, error)
	Listen func() (*net.UnixListener, error)
	// SocketPath names that socket's file. It may be too long for a socket address.
	SocketPath string

	mutex  sync.Mutex
	keeper *net.UnixConn
	held   heldConnections // What the keeper should have.
}

// Adopt returns a channel that yields, once, the files of the connections that the previous agent has left. The keeper holds each until Release.
// They are there at once, unless the keeper is paused for replyTimeout. It then stays the keeper, and lists them before it reads any later message.
func (c *Client) Adopt() <-chan [][]int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	list := make(chan [][]int, 1)
	connections, err := c.connectLocked() // Usually there is no keeper.
	if keeper := c.keeper; errors.Is(err, os.ErrDeadlineExceeded) {
		go func() {
			remaining, _ := readList(keeper, time.Time{}) // watchKeeper handles an error.
			list <- append(connections, remaining...)
			c.watchKeeper(keeper)
		}()
		return list
	}
	if err != nil || len(connections) == 0 {
		c.disconnectLocked() // The next keeper is then of this release.
	}
	list <- connections
	return list
}

// connectLocked may leave c.keeper set after an error.
func (c *Client) connectLocked() (connections [][]int, err error) {
	if c.keeper, err = c.Dial(); err != nil {
		return nil, err
	}
	if connections, err = readList(c.keeper, time.Now().Add(replyTimeout)); err == nil {
		go c.watchKeeper(c.keeper)
	}
	return connections, err
}

func readList(keeper *net.UnixConn, deadline time.Time) (connections [][]int, err error) {
	for err = keeper.SetReadDeadline(deadline); err == nil; {
		var message protocol.Message
		message, err = protocol.ReadMessage(keeper)
		if err == nil && message.Request != requestHold {
			break
		}
		if len(message.Files) > 0 {
			connections = append(connections, message.Files)
		}
	}
	return connections, err
}

func (c *Client) disconnectLocked() {
	if c.keeper != nil {
		_ = c.keeper.Close()
		c.keeper = nil
	}
}

func (c *Client) startKeeperLocked() error {
	connections, err := c.connectLocked() // One that Adopt has left may not have exited yet.
	for _, files := range connections {
		(&protocol.Message{Files: files}).CloseFiles()
	}
	if err == nil {
		return nil
	}
	c.disconnectLocked()
	listener, err := c.Listen()
	if err != nil {
		return err
	}
	listenerFile, err := listener.File()
	_ = listener.Close()
	if err != nil {
		return err
	}
	socketFile, err := os.OpenFile(c.SocketPath, unix.O_PATH, 0)
	if err != nil {
		return errors.Join(err, listenerFile.Close())
	}
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{os.Args[0], "agent", CommandName}, Dir: "/",
		ExtraFiles: []*os.File{listenerFile, socketFile}, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	err = errors.Join(command.Start(), listenerFile.Close(), socketFile.Close())
	if command.Process != nil {
		go func() { _ = command.Wait() }()
	}
	if err == nil {
		_, err = c.connectLocked()
	}
	if err != nil {
		c.disconnectLocked()
	}
	return err
}

// Hold makes the keeper hold files, of which the first is a connection, in place of those that it has for that connection.
// If no agent runs at expiry, or once its socket is deleted, the keeper closes them. With the zero time it does neither.
func (c *Client) Hold(files []int, expiry time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	message, err := c.replaceHeldLocked(requestHold, files[0], files, expiry)
	if err == nil && c.keeper != nil {
		err = c.sendLocked(message)
	}
	if c.keeper == nil {
		err = c.replaceKeeperLocked()
	}
	if err != nil {
		return fmt.Errorf("pass a connection to 'fencefs agent %s': %w", CommandName, err)
	}
	return nil
}

// Release undoes Hold. It needs no answer: the keeper reads it before it serves another agent.
func (c *Client) Release(connection int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	message, err := c.replaceHeldLocked(requestRelease, connection, nil, time.Time{})
	if err == nil && c.keeper != nil {
		_ = c.sendLocked(message) // A keeper that has failed holds nothing.
	}
}

// replaceHeldLocked applies request to c.held, with duplicates of files, and returns its message.
func (c *Client) replaceHeldLocked(request protocol.Request, connection int, files []int, expiry time.Time) (message protocol.Message, err error) {
	var status unix.Stat_t
	err = unix.Fstat(connection, &status)
	if err != nil {
		return message, os.NewSyscallError("fstat", err)
	}
	message = protocol.NewMessage(request, 0, connectionID(status.Ino), expiry.Unix())
	for _, file := range files {
		duplicate, err := unix.FcntlInt(uintptr(file), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			message.CloseFiles()
			return message, os.NewSyscallError("fcntl", err)
		}
		message.Files = append(message.Files, duplicate)
	}
	if c.held == nil {
		c.held = heldConnections{}
	}
	c.held.applyMessage(connectionID(status.Ino), message)
	return message, nil
}

// replaceKeeperLocked passes every held connection to a new keeper.
func (c *Client) replaceKeeperLocked() error {
	err := c.startKeeperLocked()
	for _, message := range c.held {
		if err == nil {
			err = c.sendLocked(message)
		}
	}
	return err
}

// watchKeeper replaces keeper, which sends nothing after its list, once its connection has ended.
func (c *Client) watchKeeper(keeper *net.UnixConn) {
	_ = keeper.SetReadDeadline(time.Time{})
	_, _ = keeper.Read(make([]byte, 1))
	for c.recoverFromEnd(keeper) != nil {
		time.Sleep(restartInterval)
	}
}

func (c *Client) recoverFromEnd(ended *net.UnixConn) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.keeper == ended {
		c.disconnectLocked()
	}
	if c.keeper != nil || len(c.held) == 0 {
		return nil
	}
	return c.replaceKeeperLocked()
}

func (c *Client) sendLocked(message protocol.Message) error {
	err := c.keeper.SetWriteDeadline(time.Now().Add(replyTimeout))
	if err == nil {
		err = protocol.WriteMessage(c.keeper, message)
	}
	if err != nil {
		c.disconnectLocked()
	}
	return err
}
