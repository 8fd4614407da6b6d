package vhostuser

import (
	"encoding/binary"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
	"github.com/fencefs/fencefs/internal/virtio"
)

// connectWithChannel returns the front end's side of the back-end channel.
func (g *testGuest) connectWithChannel(options Options) *net.UnixConn {
	descriptors := newSocketPair(g.t)
	channel, err := protocol.NewConnection(descriptors[0])
	require.NoError(g.t, err)
	g.t.Cleanup(func() { _, _ = channel.Close(), unix.Close(descriptors[1]) })
	require.NoError(g.t, channel.SetDeadline(time.Now().Add(testTimeout)))
	g.testConnection = connectSession(g.t, g.backend, options)
	g.callBackend(protocol.SetBackendChannel, descriptors[1:])
	return channel
}

func (g *testGuest) requireSize(expected int64) {
	g.t.Helper()
	var config virtio.BlockConfig
	reply := g.callBackend(protocol.GetConfig, nil, protocol.ConfigHeader{Size: uint32(binary.Size(config))})
	require.NoError(g.t, reply.Decode(new(protocol.ConfigHeader), &config))
	if size := int64(config.CapacitySectors) * virtio.SectorSize; size != expected {
		g.t.Fatalf("the disk has %d bytes, expected %d", size, expected)
	}
}

func (g *testGuest) requireAnnouncedSize(channel *net.UnixConn, expected int64) {
	g.t.Helper()
	message, err := protocol.ReadMessage(channel)
	require.NoError(g.t, err)
	if message.Request != protocol.BackendConfigChange {
		g.t.Fatalf("got request %d, expected a change to %d bytes", message.Request, expected)
	}
	g.requireSize(expected)
}

func TestResizeReachesTheFrontEnd(t *testing.T) {
	g := newGuest(t)
	channel := g.connectWithChannel(Options{})
	g.startRing() // As after a reconnection, the front end has not read the size.
	for _, size := range []int64{diskSize, 2 * diskSize} {
		g.backend.size.Store(size)
		g.session.UpdateSize()
		g.requireAnnouncedSize(channel, size)
	}
}

func TestMigratedGuestGetsOneForcedResize(t *testing.T) {
	g := newGuest(t)
	channel := g.connectWithChannel(Options{MayHaveOutdatedGuestSize: true})
	g.requireSize(diskSize)
	g.startRing()
	g.requireAnnouncedSize(channel, diskSize+virtio.SectorSize)
	g.requireAnnouncedSize(channel, diskSize)
	g.stopRing()
	g.startRing()
	g.requireAnnouncedSize(channel, diskSize)
}

// QEMU ignores the correction if its rings stop first, or loses it with the agent.
func TestForcedResizeIsCorrectedAtTheNextStart(t *testing.T) {
	g := newGuest(t)
	channel := g.connectWithChannel(Options{MayHaveOutdatedGuestSize: true})
	g.startRing()
	g.requireAnnouncedSize(channel, diskSize+virtio.SectorSize)
	g.stopRing()
	_, err := protocol.ReadMessage(channel)
	require.NoError(t, err)
	g.startRing()
	g.requireAnnouncedSize(channel, diskSize)
}
