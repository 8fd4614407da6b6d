package client_test

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/wait"
)

var (
	contentionSeed       = flag.Uint64("contention-seed", 1, "the seed of TestContendedWritesTakeEffectOnce")
	contentionFaultCount = flag.Int("contention-faults", 100, "the number of faults in TestContendedWritesTakeEffectOnce")
)

// contendedSectorCount is small, so that most requests conflict.
const contendedSectorCount = 6 * blockSize / base.SectorSize

// sectorValue summarizes a write to one sector and the reads that have returned it. Times are those of sectorHistory.clock.
type sectorValue struct {
	writeID              uint64
	firstEnd, lastStart  int64
	isObserved, isFailed bool // isObserved is set by a read.
}

// sectorHistory checks that each sector is a linearizable register. Every write has a distinct value,
// so the zones of Gibbons and Korach decide that ("Testing shared memories", 1997).
type sectorHistory struct {
	clock   atomic.Int64
	mutex   sync.Mutex
	sectors [contendedSectorCount]map[uint64]*sectorValue
}

func (h *sectorHistory) recordRequest(request *client.Request, start int64, err error) {
	end := h.clock.Add(1)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for offset := 0; offset < len(request.Data); offset += base.SectorSize {
		values, writeID := &h.sectors[(int(request.Offset)+offset)/base.SectorSize], binary.BigEndian.Uint64(request.Data[offset:])
		if *values == nil {
			*values = map[uint64]*sectorValue{}
		}
		if (*values)[writeID] == nil {
			(*values)[writeID] = &sectorValue{writeID: writeID, firstEnd: end}
		}
		value := (*values)[writeID]
		value.firstEnd, value.lastStart = min(value.firstEnd, end), max(value.lastStart, start)
		value.isObserved, value.isFailed = value.isObserved || request.Operation == client.OperationRead, value.isFailed || err != nil
	}
}

// checkZones fails if a value was certainly current during a time in which another one certainly was too.
func (h *sectorHistory) checkZones() error {
	for sector, values := range h.sectors {
		for _, lasting := range values {
			if lasting.firstEnd > lasting.lastStart {
				continue
			}
			for _, other := range values {
				if other != lasting && (other.isObserved || !other.isFailed) && other.firstEnd < lasting.lastStart && lasting.firstEnd < other.lastStart {
					return fmt.Errorf("sector %d has %+v both before and after %+v", sector, *lasting, *other)
				}
			}
		}
	}
	return nil
}

func (h *sectorHistory) executeRequest(file testFile, operation client.Operation, firstSector, sectorCount int) error {
	start := h.clock.Add(1)
	request := client.Request{Operation: operation, Offset: int64(firstSector * base.SectorSize), Data: make([]byte, sectorCount*base.SectorSize)}
	for sector := range slices.Chunk(request.Data, base.SectorSize) {
		binary.BigEndian.PutUint64(sector, uint64(start))
	}
	err := file.start(request)()
	if err == nil || operation == client.OperationWrite {
		h.recordRequest(&request, start, err)
	}
	if operation == client.OperationWrite && (errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, client.ErrNoSpace)) {
		return nil
	}
	return err
}

// replyDelayingConn delivers its input only while replyLock is not locked. A write can thus land without completing.
type replyDelayingConn struct {
	net.Conn
	replyLock *sync.RWMutex
}

func (c replyDelayingConn) Read(data []byte) (int, error) {
	byteCount, err := c.Conn.Read(data)
	c.replyLock.RLock()
	defer c.replyLock.RUnlock()
	return byteCount, err
}

type contendingHost struct {
	*testHost
	unitReplyLock sync.RWMutex
}

func startContendingHost(t *testing.T, cluster *testcluster.Cluster, config client.Config) *contendingHost {
	host := &contendingHost{testHost: startHost(t, cluster, config)}
	require.NoError(t, host.Close(newContext(t)))
	dial := host.config.DialUnit
	host.config.DialUnit = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		return replyDelayingConn{conn, &host.unitReplyLock}, err
	}
	host.connect()
	return host
}

func injectRandomFault(t *testing.T, random *rand.Rand, cluster *testcluster.Cluster, host *contendingHost) {
	sleep := func() { time.Sleep(time.Duration(random.Int64N(int64(100 * time.Millisecond)))) }
	switch kind := random.IntN(20); {
	case kind == 0:
		leader := cluster.GetLeader()
		leader.Kill()
		cluster.StartNode(leader)
		cluster.RequireHealthy()
	case kind == 1:
		cluster.Units[0].Kill()
		cluster.StartNode(cluster.Units[0])
		cluster.RequireHealthy()
	case kind < 4:
		setUnitFaults(t, cluster, control.Faults{IsDiskFull: true})
		sleep()
		setUnitFaults(t, cluster, control.Faults{})
	case kind < 6:
		host.dropConnections()
	default:
		host.unitReplyLock.Lock()
		sleep()
		if kind%2 == 0 {
			host.isolate()
		}
		host.fence()
		sleep()
		host.unitReplyLock.Unlock()
		host.reconnect()
	}
	sleep()
}

func TestContendedWritesTakeEffectOnce(t *testing.T) {
	const hostCount, workersPerHost, maxSectorCount = 4, 4, 12
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{UnitCount: 1})
	ctx, cancel := context.WithCancel(t.Context())
	var history sectorHistory
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()

	creator := startHost(t, cluster, client.Config{})
	verified := creator.openFile(creator.createFile(sharedOptions))
	require.NoError(t, history.executeRequest(verified, client.OperationWrite, 0, contendedSectorCount))
	var hosts []*contendingHost
	for hostIndex := range hostCount {
		hosts = append(hosts, startContendingHost(t, cluster, client.Config{DisableDirectIO: hostIndex == 0}))
		file := hosts[hostIndex].openFile(verified.Name())
		for workerIndex := range workersPerHost {
			random := rand.New(rand.NewPCG(*contentionSeed, uint64(1+hostIndex*workersPerHost+workerIndex)))
			workers.Go(func() {
				for wait.Sleep(ctx, time.Duration(random.Int64N(int64(5*time.Millisecond)))) {
					operation, sectorCount := []client.Operation{client.OperationRead, client.OperationWrite}[random.IntN(2)], 1+random.IntN(maxSectorCount)
					if err := history.executeRequest(file, operation, random.IntN(contendedSectorCount-sectorCount+1), sectorCount); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
	}
	random := rand.New(rand.NewPCG(*contentionSeed, 0))
	for range *contentionFaultCount {
		injectRandomFault(t, random, cluster, hosts[random.IntN(hostCount)])
	}
	cancel()
	workers.Wait()
	require.NoError(t, history.executeRequest(verified, client.OperationRead, 0, contendedSectorCount))
	t.Logf("%d requests", history.clock.Load()/2)
	require.NoError(t, history.checkZones())
}
