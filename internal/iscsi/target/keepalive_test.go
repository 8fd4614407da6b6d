package target

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
)

const silenceTimeout, deviceDelay = 1200 * time.Millisecond, 10 * time.Second

// slowDevice takes deviceDelay for each batch, and openDelay for each login.
type slowDevice struct {
	echoDevice
	openDelay            time.Duration
	isRedirecting, isCut atomic.Bool
}

func (d *slowDevice) GetCHAPSecret(string) (string, error) {
	if d.isRedirecting.Load() {
		return "", Redirect{"portal:3260"}
	}
	return "", nil
}

func (d *slowDevice) OpenNexus(session *Session) (Nexus, error) {
	time.Sleep(d.openDelay)
	d.session = session
	return d, nil
}

func (d *slowDevice) Execute(tasks []Task) bool {
	time.Sleep(deviceDelay)
	return d.echoDevice.Execute(tasks)
}

// partitionedConn drops its output once isCut is set.
type partitionedConn struct {
	net.Conn
	isCut *atomic.Bool
}

func (c partitionedConn) Write(data []byte) (int, error) {
	if c.isCut.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func serveSlowDevice(t *testing.T, device *slowDevice) initiator.Config {
	server := &Server{TargetName: "target", Device: device, Logger: slog.New(slog.DiscardHandler), KeepaliveInterval: 200 * time.Millisecond}
	go server.runKeepalives(t.Context())
	t.Cleanup(func() { time.Sleep(deviceDelay) })
	return initiator.Config{
		InitiatorName: "host", TargetName: "target", Portals: []string{"portal"}, SilenceTimeout: silenceTimeout,
		Dial: func(context.Context, string, string) (net.Conn, error) {
			local, remote := net.Pipe()
			go server.ServeConn(t.Context(), partitionedConn{remote, &device.isCut})
			return local, nil
		},
	}
}

func executeWrite(t *testing.T, config initiator.Config) error {
	session, err := initiator.Login(t.Context(), config)
	if err != nil {
		return err
	}
	defer session.Close()
	return session.Execute(t.Context(), &initiator.Command{CDB: scsi.NewWrite(0, 3), Output: testData})
}

func TestCommandAndLoginOutlastABusyDevice(t *testing.T) {
	for _, openDelay := range []time.Duration{0, deviceDelay} {
		synctest.Test(t, func(t *testing.T) {
			config := serveSlowDevice(t, &slowDevice{openDelay: openDelay})
			require.NoError(t, executeWrite(t, config))
		})
	}
}

func TestPartitionOfABusyDeviceIsNoticedWithinTheSilenceTimeout(t *testing.T) {
	const partitionDelay = 3050 * time.Millisecond
	for openDelay, expected := range map[time.Duration]error{0: initiator.ErrSessionLost, deviceDelay: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			device := &slowDevice{openDelay: openDelay}
			config := serveSlowDevice(t, device)
			partitionTime := time.Now().Add(partitionDelay)
			time.AfterFunc(partitionDelay, func() { device.isCut.Store(true) })
			err := executeWrite(t, config)
			if delay := time.Since(partitionTime); !errors.Is(err, expected) || delay < 0 || delay > silenceTimeout {
				t.Errorf("error %v came %v after the partition, expected %v within %v", err, delay, expected, silenceTimeout)
			}
		})
	}
}

func TestWaitingLoginIsRedirected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := &slowDevice{openDelay: deviceDelay}
		config := serveSlowDevice(t, device)
		time.AfterFunc(deviceDelay/2, func() { device.isRedirecting.Store(true) })
		startTime := time.Now()
		if err := executeWrite(t, config); !errors.Is(err, iscsi.LoginMovedTemporarily) || time.Since(startTime) >= deviceDelay {
			t.Errorf("error %v came after %v, expected a redirect before %v", err, time.Since(startTime), deviceDelay)
		}
	})
}
