package client_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

const (
	blockSize = 4096
	mebibyte  = 1 << 20
)

var lastNameIndex atomic.Int64

func newName(prefix string) string { return fmt.Sprint(prefix, lastNameIndex.Add(1)) }

func newContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	t.Cleanup(cancel)
	return ctx
}

func newRandomBytes(seed byte, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // It cannot fail.
	return data
}

// preventFences lengthens the timeouts, so that no host is fenced for being slow on a loaded machine.
func preventFences(server *config.Server) {
	server.RecallTimeout, server.LeaseTime = server.IdleFenceTimeout, server.IdleFenceTimeout
}

// runOnCluster runs tests in parallel on one cluster. configureServer may be nil.
func runOnCluster(t *testing.T, configureServer func(*config.Server), tests map[string]func(*testing.T, *testcluster.Cluster)) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ConfigureServer: configureServer})
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, cluster)
		})
	}
}

func setUnitFaults(t testing.TB, cluster *testcluster.Cluster, faults control.Faults) {
	t.Helper()
	for _, unit := range cluster.Units {
		require.NoError(t, control.FaultClient{MetricsURL: unit.MetricsURL}.SetFaults(newContext(t), faults))
	}
}

// testHost is a client whose connections a test can hold or drop.
type testHost struct {
	*client.Client
	t                    testing.TB
	cluster              *testcluster.Cluster
	name                 string
	config               client.Config
	serverGate, unitGate netfault.Gate

	mutex       sync.Mutex
	connections []net.Conn
}

func startHost(t testing.TB, cluster *testcluster.Cluster, config client.Config) *testHost {
	t.Helper()
	h := &testHost{t: t, cluster: cluster, name: newName("host"), config: config}
	h.config.Servers, h.config.TLS = cluster.AdminConfig.NFSAddresses, cluster.NewHostTLSConfig(h.name)
	h.config.DialServer, h.config.DialUnit = h.serverGate.WrapDialer(h.dial), h.unitGate.WrapDialer(h.dial)
	h.config.Logger = slog.New(slog.NewTextHandler(t.Output(), nil)).With("host", h.name)
	h.connect()
	t.Cleanup(h.crash)
	return h
}

func (h *testHost) connect() {
	h.t.Helper()
	var err error
	h.Client, err = client.Dial(newContext(h.t), h.config)
	require.NoError(h.t, err)
}

func (h *testHost) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err == nil {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.connections = append(h.connections, conn)
	}
	return conn, err
}

func (h *testHost) dropConnections() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, conn := range h.connections {
		conn.Close()
	}
	h.connections = nil
}

// isolate holds all traffic, which to the cluster looks like a paused host.
func (h *testHost) isolate() {
	h.serverGate.Hold()
	h.unitGate.Hold()
}

func (h *testHost) reconnect() {
	h.unitGate.Release()
	h.serverGate.Release()
}

// crash ends the client without letting it send anything more.
func (h *testHost) crash() {
	h.isolate()
	h.dropConnections()
	cancelled, cancel := context.WithCancel(context.Background())
	cancel()
	_ = h.Close(cancelled) // It reports the requests that it abandons.
	h.reconnect()
}

func (h *testHost) fence() {
	testcluster.CallAdmin(h.cluster, admin.FenceHost, admin.NameRequest{Name: h.name})
}

func (h *testHost) createFile(options client.CreateOptions) string {
	h.t.Helper()
	name := newName("file")
	require.NoError(h.t, h.Create(newContext(h.t), name, options))
	return name
}

func (h *testHost) openFile(name string) testFile {
	h.t.Helper()
	return h.openFileAs(name, "")
}

func (h *testHost) openFileAs(name, owner string) testFile {
	h.t.Helper()
	return h.openWithOptions(name, client.OpenOptions{Owner: owner})
}

func (h *testHost) openDestination(name string) testFile {
	h.t.Helper()
	return h.openWithOptions(name, client.OpenOptions{Incoming: true})
}

func (h *testHost) openReadOnly(name string) testFile {
	h.t.Helper()
	return h.openWithOptions(name, client.OpenOptions{ReadOnly: true})
}

func (h *testHost) openWithOptions(name string, options client.OpenOptions) testFile {
	h.t.Helper()
	file, err := h.Open(newContext(h.t), name, options)
	require.NoError(h.t, err)
	return testFile{file, h.t}
}

// testFile adds methods that bound their wait, and fail the test on an unexpected result.
type testFile struct {
	*client.File
	t testing.TB
}

func (f testFile) tryWrite(offset int64, data []byte) error {
	_, err := f.Execute(newContext(f.t), client.Request{Operation: client.OperationWrite, Offset: offset, Data: data})
	return err
}

func (f testFile) tryRead() error {
	_, err := f.Execute(newContext(f.t), client.Request{Operation: client.OperationRead, Data: make([]byte, blockSize)})
	return err
}

func (f testFile) write(offset int64, data []byte) {
	f.t.Helper()
	require.NoError(f.t, f.tryWrite(offset, data))
}

func (f testFile) sync() {
	f.t.Helper()
	require.NoError(f.t, f.Sync(newContext(f.t)))
}

func (f testFile) save(offset int64, data []byte) {
	f.t.Helper()
	f.write(offset, data)
	f.sync()
}

// start submits request, and returns a function that waits for its result.
func (f testFile) start(request client.Request) (wait func() error) {
	result, onComplete := make(chan error, 1), request.OnComplete
	request.OnComplete = func(request *client.Request, err error) {
		if onComplete != nil {
			onComplete(request, err)
		}
		result <- err
	}
	f.Submit(&request)
	return func() error {
		select {
		case err := <-result:
			return err
		case <-newContext(f.t).Done():
			return fmt.Errorf("%v did not complete", request.Operation)
		}
	}
}

func (f testFile) requireData(offset int64, expected []byte) {
	f.t.Helper()
	actual := bytes.Repeat([]byte{0xee}, len(expected))
	require.NoError(f.t, f.start(client.Request{Operation: client.OperationRead, Offset: offset, Data: actual})())
	requireEqualBytes(f.t, offset, actual, expected)
}

func requireEqualBytes(t testing.TB, offset int64, actual, expected []byte) {
	t.Helper()
	if bytes.Equal(actual, expected) {
		return
	}
	index := 0
	for index < min(len(actual), len(expected)) && actual[index] == expected[index] {
		index++
	}
	t.Fatalf("read of %d bytes at offset %d differs from the expected %d bytes at index %d", len(actual), offset, len(expected), index)
}
