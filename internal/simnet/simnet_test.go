package simnet

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/require"
)

const serverAddress = "192.0.2.2:80"

// fixture is a connection between two hosts.
type fixture struct {
	*testing.T
	network          *Network
	client, server   *Process
	dialed, accepted net.Conn
}

func runWithFixture(t *testing.T, test func(fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := fixture{T: t, network: NewNetwork()}
		f.client = f.network.AddHost(netip.MustParseAddr("192.0.2.1"), rand.New(rand.NewPCG(1, 1))).StartProcess()
		f.server = f.network.AddHost(netip.MustParseAddr("192.0.2.2"), rand.New(rand.NewPCG(1, 2))).StartProcess()
		listener, err := f.server.Listen(serverAddress)
		require.NoError(t, err)
		f.dialed, err = f.client.DialContext(t.Context(), "tcp", serverAddress)
		require.NoError(t, err)
		f.accepted, err = listener.Accept()
		require.NoError(t, err)
		test(f)
	})
}

func (f fixture) sendText(text string) {
	_, err := io.WriteString(f.dialed, text)
	require.NoError(f, err)
}

// requireStream reads conn for up to a minute. expectedError is nil for an orderly end.
func (f fixture) requireStream(conn net.Conn, expected string, expectedError error) {
	f.Helper()
	require.NoError(f, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	if actual, err := io.ReadAll(conn); string(actual) != expected || !errors.Is(err, expectedError) {
		f.Fatalf("read %q and error %v, expected %q and %v", actual, err, expected, expectedError)
	}
}

func (f fixture) requireDialError(expected error) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
	defer cancel()
	if _, err := f.client.DialContext(ctx, "tcp", serverAddress); !errors.Is(err, expected) {
		f.Fatalf("dial error is %v, expected %v", err, expected)
	}
}

func TestDelayedSegmentsKeepTheirOrder(t *testing.T) {
	runWithFixture(t, func(f fixture) {
		f.network.DelayLink(f.client.host, f.server.host, time.Second)
		for _, digit := range "0123456789" {
			f.sendText(string(digit))
		}
		f.dialed.Close()
		f.requireStream(f.accepted, "0123456789", nil)
	})
}

func TestCutLinkDeliversTheBytesOfAKilledProcessLate(t *testing.T) {
	runWithFixture(t, func(f fixture) {
		restore := f.network.CutLink(f.client.host, f.server.host)
		f.sendText("late")
		f.requireDialError(context.DeadlineExceeded)
		f.client.Kill()
		f.requireStream(f.accepted, "", os.ErrDeadlineExceeded)
		restore()
		f.requireStream(f.accepted, "late", nil)
	})
}

func TestKilledServerResetsUnreadConnectionAndRefusesDials(t *testing.T) {
	runWithFixture(t, func(f fixture) {
		f.sendText("unread")
		time.Sleep(time.Second)
		f.server.Kill()
		f.requireStream(f.dialed, "", syscall.ECONNRESET)
		f.requireDialError(syscall.ECONNREFUSED)
	})
}

func TestPowerLossIsSilentUntilTheReboot(t *testing.T) {
	runWithFixture(t, func(f fixture) {
		f.sendText("lost")
		f.client.CutPower()
		f.requireStream(f.accepted, "", os.ErrDeadlineExceeded)
		f.client.host.StartProcess()
		f.requireStream(f.accepted, "", syscall.ECONNRESET)
	})
}

func TestDeliveryTimeoutEndsConnectionWithoutRoute(t *testing.T) {
	runWithFixture(t, func(f fixture) {
		require.NoError(f, f.client.SetDeliveryTimeout(f.dialed, time.Second))
		f.network.CutLink(f.client.host, f.server.host)
		f.sendText("lost")
		f.requireStream(f.dialed, "", syscall.ETIMEDOUT)
	})
}

func TestPausedReaderBlocksWriterAtFullWindow(t *testing.T) {
	runWithFixture(t, func(f fixture) {
		f.server.SetPaused(true)
		go func() { _, _ = io.Copy(io.Discard, f.accepted) }()
		defer f.accepted.Close()
		f.sendText(string(make([]byte, windowSize)))
		require.NoError(f, f.dialed.SetWriteDeadline(time.Now().Add(time.Minute)))
		if _, err := f.dialed.Write([]byte{1}); !errors.Is(err, os.ErrDeadlineExceeded) {
			f.Errorf("write error is %v, expected a timeout", err)
		}
		f.server.SetPaused(false)
		require.NoError(f, f.dialed.SetWriteDeadline(time.Time{}))
		f.sendText("more")
	})
}
