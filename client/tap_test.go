package client_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// commandTap records, and may alter, the SCSI commands that a host sends.
type commandTap struct {
	mutex      sync.Mutex
	commands   []iscsi.Header
	loginCount int
	lastPortal string // Of the latest command.
	intercept  func(*iscsi.Header)
	// delay runs before the command that is being recorded is sent.
	delay func()
}

// startTappedHost is startHost for a host whose commands pass through the returned tap.
func startTappedHost(t *testing.T, cluster *testcluster.Cluster, config client.Config) (*testHost, *commandTap) {
	host, tap := startHost(t, cluster, config), &commandTap{}
	require.NoError(t, host.Close(newContext(t)))
	host.config.DialUnit = tap.wrapDialer(host.config.DialUnit)
	host.connect()
	return host, tap
}

func (t *commandTap) wrapDialer(dial client.DialFunc) client.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.loginCount++
		return &tappedConn{Conn: conn, tap: t}, nil
	}
}

// interceptNext calls change before the next command with opcode is sent.
func (t *commandTap) interceptNext(opcode scsi.Opcode, change func(*iscsi.Header)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.intercept = func(header *iscsi.Header) {
		if header.CDB().Opcode() == opcode {
			t.intercept = nil
			change(header)
		}
	}
}

// delayNext holds the next command with opcode, and all later ones, until action has returned. Pings pass meanwhile, so its session outlasts any action.
func (t *commandTap) delayNext(opcode scsi.Opcode, action func()) {
	t.interceptNext(opcode, func(*iscsi.Header) { t.delay = action })
}

func (t *commandTap) listCommands(opcode scsi.Opcode) []iscsi.Header {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(t.commands), func(header iscsi.Header) bool { return header.CDB().Opcode() != opcode })
}

func (t *commandTap) getLoginCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.loginCount
}

func (t *commandTap) getLastPortal() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lastPortal
}

func (t *commandTap) recordCommand(header *iscsi.Header, portal string) (delay func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.intercept != nil {
		t.intercept(header)
	}
	t.commands, t.lastPortal = append(t.commands, *header), portal
	delay, t.delay = t.delay, nil
	return delay
}

type tappedConn struct {
	net.Conn
	tap     *commandTap
	pending []byte // The start of an incomplete PDU.
	// lastSent is closed once the latest command is sent. It is nil until one is delayed.
	lastSent chan struct{}
}

func (c *tappedConn) Write(data []byte) (int, error) {
	c.pending = append(c.pending, data...)
	for len(c.pending) >= iscsi.HeaderSize {
		header := (*iscsi.Header)(c.pending)
		size := iscsi.HeaderSize + header.DataLength() + iscsi.PaddingLength(header.DataLength())
		if len(c.pending) < size {
			break
		}
		var delay func()
		if header.Opcode() == iscsi.OpCommand {
			delay = c.tap.recordCommand(header, c.RemoteAddr().String())
		}
		if delay != nil || c.lastSent != nil && header.Opcode() == iscsi.OpCommand { // A target drops a command that overtakes another.
			previous, sent := c.lastSent, make(chan struct{})
			c.lastSent = sent
			go func(pdu []byte) {
				defer close(sent)
				if previous != nil {
					<-previous
				}
				if delay != nil {
					delay()
				}
				_, _ = c.Conn.Write(pdu) // The session's reader sees a broken connection.
			}(slices.Clone(c.pending[:size]))
		} else if _, err := c.Conn.Write(c.pending[:size]); err != nil {
			return 0, err
		}
		c.pending = c.pending[size:]
	}
	return len(data), nil
}
