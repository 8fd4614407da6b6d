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

	// replyTimeout bounds every wait for the keeper.
	replyTimeout = 10 * time.Second
)

// Client is the agent's side. It starts a keeper when it first needs one.
type Client struct {
	// Dial connects to the keeper's socket, and Listen replaces it.
	Dial   func() (*net.UnixConn, error)
	Listen func() (*net.UnixListener, error)

	mutex  sync.Mutex
	keeper *net.UnixConn
}

// Adopt returns the files of the connections that the previous agent has left. The keeper holds each until Release.
func (c *Client) Adopt() (connections [][]int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	connections, _ = c.connectLocked() // Usually there is no keeper.
	if len(connections) == 0 {
		c.disconnectLocked() // The next keeper is then of this release.
	}
	return connections
}

func (c *Client) connectLocked() (connections [][]int, err error) {
	c.keeper, err = c.Dial()
	if err == nil {
		err = c.keeper.SetReadDeadline(time.Now().Add(replyTimeout))
	}
	for err == nil {
		var message protocol.Message
		message, err = protocol.ReadMessage(c.keeper)
		if err == nil && message.Request != requestHold {
			return connections, nil
		}
		if len(message.Files) > 0 {
			connections = append(connections, message.Files)
		}
	}
	c.disconnectLocked()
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
	listener, err := c.Listen()
	if err != nil {
		return err
	}
	listenerFile, err := listener.File()
	_ = listener.Close()
	if err != nil {
		return err
	}
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{os.Args[0], "agent", CommandName}, Dir: "/",
		ExtraFiles: []*os.File{listenerFile}, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	err = errors.Join(command.Start(), listenerFile.Close())
	if command.Process != nil {
		go func() { _ = command.Wait() }()
	}
	if err == nil {
		_, err = c.connectLocked()
	}
	return err
}

// Hold makes the keeper hold files, of which the first is a connection, in place of those that it has for that connection.
func (c *Client) Hold(files []int) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.keeper != nil {
		err = c.sendLocked(requestHold, files[0], files)
	}
	if c.keeper == nil {
		err = c.startKeeperLocked()
		if err == nil {
			err = c.sendLocked(requestHold, files[0], files)
		}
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
	if c.keeper != nil {
		_ = c.sendLocked(requestRelease, connection, nil) // A keeper that has failed holds nothing.
	}
}

func (c *Client) sendLocked(request protocol.Request, connection int, files []int) error {
	var status unix.Stat_t
	err := errors.Join(unix.Fstat(connection, &status), c.keeper.SetWriteDeadline(time.Now().Add(replyTimeout)))
	if err == nil {
		message := protocol.NewMessage(request, 0, connectionID(status.Ino))
		message.Files = files
		err = protocol.WriteMessage(c.keeper, message)
	}
	if err != nil {
		c.disconnectLocked()
	}
	return err
}
