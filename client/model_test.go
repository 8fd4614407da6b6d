package client_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

const modelFileSize = 12 * mebibyte

// fileModel applies random requests to a file and to a byte slice, and compares every read.
type fileModel struct {
	t                *testing.T
	random           *rand.Rand
	payload          []byte
	contents         []byte
	maxMutationCount int // Of one round.
	// mutations tells, for each one of this round, whether it has completed.
	mutations []*atomic.Bool
}

// newFileModel creates a file, which starts empty if it is shared, and returns its model.
func newFileModel(host *testHost, seed uint64, isShared bool) (*fileModel, testFile) {
	m := &fileModel{t: host.t.(*testing.T), random: rand.New(rand.NewPCG(seed, 0)), payload: newRandomBytes(byte(seed), 4*mebibyte), maxMutationCount: 12}
	if !isShared {
		m.contents = make([]byte, modelFileSize)
	}
	return m, host.openFile(host.createFile(client.CreateOptions{Size: int64(len(m.contents)), Shared: isShared}))
}

// drawRange favours short ranges near a multiple of 1 MiB, so that requests overlap each other and extent boundaries.
func (m *fileModel) drawRange() (start, end int) {
	alignment := []int{1, 512, blockSize}[m.random.IntN(3)]
	start = max(m.random.IntN(modelFileSize/mebibyte)*mebibyte+m.random.IntN(32<<10)-16<<10, 0) / alignment * alignment
	length := (m.random.IntN(1<<(6+m.random.IntN(16)))/alignment + 1) * alignment
	return start, min(start+length, modelFileSize)
}

// startRequest submits one random request, and returns a function that checks its result.
func (m *fileModel) startRequest(file testFile, operations ...client.Operation) (check func()) {
	start, end := m.drawRange()
	request := client.Request{Operation: operations[m.random.IntN(len(operations))], Offset: int64(start), Length: int64(end - start)}
	existing := m.contents[min(start, len(m.contents)):min(end, len(m.contents))]
	var expected []byte
	switch request.Operation {
	case client.OperationWrite:
		request.Data = m.payload[m.random.IntN(mebibyte):][:end-start]
		m.resize(max(len(m.contents), end))
		copy(m.contents[start:], request.Data)
	case client.OperationDiscard, client.OperationWriteZeroes:
		clear(existing)
	case client.OperationRead:
		request.Data, expected = slices.Clone(m.payload[:end-start]), slices.Clone(existing)
	}
	m.checkCompletionOrder(&request)
	wait := file.start(request)
	return func() {
		if err := wait(); request.Operation != client.OperationRead || len(expected) == len(request.Data) {
			require.NoError(m.t, err)
		} else if !errors.Is(err, io.EOF) {
			m.t.Fatalf("read past the end of the file returned %v", err)
		}
		requireEqualBytes(m.t, request.Offset, request.Data[:len(expected)], expected)
	}
}

// checkCompletionOrder makes a sync fail the test if it completes before an earlier mutation.
func (m *fileModel) checkCompletionOrder(request *client.Request) {
	earlier, isComplete := m.mutations, new(atomic.Bool)
	if request.Operation != client.OperationRead && request.Operation != client.OperationSync {
		m.mutations = append(m.mutations, isComplete)
	}
	request.OnComplete = func(request *client.Request, _ error) {
		isComplete.Store(true)
		if request.Operation == client.OperationSync && slices.ContainsFunc(earlier, func(other *atomic.Bool) bool { return !other.Load() }) {
			m.t.Error("a sync completed before an earlier mutation")
		}
	}
}

func (m *fileModel) resize(size int) {
	m.contents = append(m.contents, make([]byte, max(size-len(m.contents), 0))...)[:size]
}

// runRound pipelines mutations and syncs, then reads. It calls injectFault while they are in flight.
func (m *fileModel) runRound(file testFile, injectFault func()) {
	var checks []func()
	m.mutations = nil
	for range m.random.IntN(m.maxMutationCount) {
		checks = append(checks, m.startRequest(file, client.OperationWrite, client.OperationWrite, client.OperationWrite,
			client.OperationWrite, client.OperationDiscard, client.OperationWriteZeroes, client.OperationAllocate, client.OperationSync))
	}
	for range m.random.IntN(6) {
		checks = append(checks, m.startRequest(file, client.OperationRead))
	}
	if injectFault != nil {
		injectFault()
	}
	for _, check := range checks {
		check()
	}
}

// verify closes file, and compares its contents with the model through both I/O paths of other hosts.
func (m *fileModel) verify(cluster *testcluster.Cluster, file testFile) {
	require.NoError(m.t, file.Close(newContext(m.t)))
	for _, isMediated := range []bool{false, true} {
		host := startHost(m.t, cluster, client.Config{DisableDirectIO: isMediated})
		reader := host.openFile(file.Name())
		if reader.Size() != int64(len(m.contents)) {
			m.t.Fatalf("size is %d, expected %d", reader.Size(), len(m.contents))
		}
		reader.requireData(0, m.contents)
		requireSinglePath(m.t, host.Statistics(), isMediated)
		require.NoError(m.t, host.Close(newContext(m.t)))
	}
}

func requireSinglePath(t *testing.T, statistics client.Statistics, isMediated bool) {
	t.Helper()
	hasDirectIO := statistics.DirectReadBytes+statistics.DirectWriteBytes > 0
	hasMediatedIO := statistics.MediatedReadBytes+statistics.MediatedWriteBytes > 0
	if hasDirectIO == isMediated || hasMediatedIO != isMediated {
		t.Errorf("statistics with DisableDirectIO=%v: %+v", isMediated, statistics)
	}
}

func TestModel(t *testing.T) {
	tests := map[string]func(*testing.T, *testcluster.Cluster){"AlternatingHosts": testAlternatingHosts, "DelayedServer": testDelayedServer}
	for _, isShared := range []bool{false, true} {
		for _, isMediated := range []bool{false, true} {
			tests[fmt.Sprintf("shared=%v,mediated=%v", isShared, isMediated)] = func(t *testing.T, cluster *testcluster.Cluster) {
				testSinglePath(t, cluster, isShared, isMediated)
			}
		}
		tests[fmt.Sprintf("HostFaults,shared=%v", isShared)] = func(t *testing.T, cluster *testcluster.Cluster) {
			testHostFaults(t, cluster, client.Config{}, isShared)
		}
	}
	tests["HostFaults,mediated"] = func(t *testing.T, cluster *testcluster.Cluster) {
		testHostFaults(t, cluster, client.Config{DisableDirectIO: true}, false)
	}
	runOnCluster(t, preventFences, tests)
}

// testSinglePath uses the same seed for direct and mediated I/O, which must therefore give the same bytes.
func testSinglePath(t *testing.T, cluster *testcluster.Cluster, isShared, isMediated bool) {
	host := startHost(t, cluster, client.Config{DisableDirectIO: isMediated, MaxRetainedBytes: mebibyte})
	model, file := newFileModel(host, 1, isShared)
	for round := range 100 {
		if model.runRound(file, nil); isShared && round%16 == 5 {
			size, _ := model.drawRange()
			require.NoError(t, file.Truncate(newContext(t), int64(size)))
			model.resize(size)
		}
	}
	requireSinglePath(t, host.Statistics(), isMediated)
	model.verify(cluster, file)
}

// testDelayedServer submits each round while no server answers, so that its requests pass those that need one.
func testDelayedServer(t *testing.T, cluster *testcluster.Cluster) {
	host := startHost(t, cluster, client.Config{})
	model, file := newFileModel(host, 5, false)
	model.maxMutationCount = 48
	for round := range 120 {
		offset := model.random.IntN(modelFileSize/mebibyte-2) * mebibyte
		require.NoError(t, file.Discard(newContext(t), int64(offset), 3*mebibyte))
		clear(model.contents[offset:][:3*mebibyte])
		host.serverGate.Hold()
		model.runRound(file, func() {
			switch round % 20 {
			case 9:
				host.dropConnections()
			case 19:
				host.fence()
			}
			host.serverGate.Release()
		})
		file.requireData(0, model.contents)
		if round%3 == 0 { // A new inode has no extents, and defers no discard.
			require.NoError(t, file.Close(newContext(t)))
			file = host.openFile(file.Name())
		}
	}
	model.verify(cluster, file)
}

func testAlternatingHosts(t *testing.T, cluster *testcluster.Cluster) {
	model, file := newFileModel(startHost(t, cluster, client.Config{}), 2, true)
	others := []testFile{
		startHost(t, cluster, client.Config{HoldTimeout: -1}).openFile(file.Name()),
		startHost(t, cluster, client.Config{DisableDirectIO: true}).openFile(file.Name()),
	}
	for range 25 {
		for _, current := range append(others, file) {
			model.runRound(current, nil)
			current.sync()
		}
	}
	for _, other := range others {
		require.NoError(t, other.Close(newContext(t)))
	}
	model.verify(cluster, file)
}

func testHostFaults(t *testing.T, cluster *testcluster.Cluster, config client.Config, isShared bool) {
	host := startHost(t, cluster, config)
	model, file := newFileModel(host, 3, isShared)
	for range 8 {
		for _, fault := range []func(){nil, host.dropConnections, nil, host.fence} {
			model.runRound(file, fault)
		}
	}
	model.verify(cluster, file)
	if statistics := host.Statistics(); statistics.ReplayCount == 0 && !config.DisableDirectIO || statistics.RejoinCount == 0 {
		t.Errorf("the faults had no effect: %+v", statistics)
	}
}

func TestModelWithNodeFaults(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{UnitCount: 1})
	model, file := newFileModel(startHost(t, cluster, client.Config{HoldTimeout: -1}), 4, false)
	restartLeader := func() {
		leader := cluster.GetLeader()
		leader.Kill()
		cluster.StartNode(leader)
	}
	powerCycleUnit := func() {
		unit := cluster.Units[0]
		require.NoError(t, control.FaultClient{MetricsURL: unit.MetricsURL}.CutPower(newContext(t), model.random.Uint64()))
		unit.Kill()
		cluster.StartNode(unit)
	}
	for range 3 {
		setUnitFaults(t, cluster, control.Faults{IsCacheVolatile: true})
		for _, fault := range []func(){nil, restartLeader, nil, nil, powerCycleUnit, nil} {
			model.runRound(file, fault)
		}
	}
	model.verify(cluster, file)
	if report := testcluster.CallAdmin(cluster, admin.CheckCluster, admin.Empty{}); !report.IsConsistent {
		t.Error(report.Problems)
	}
}
