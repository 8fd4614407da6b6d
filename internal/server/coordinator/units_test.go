package coordinator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func (f *fixture) getHomeUnit(file base.FileID) metadata.Unit {
	state := f.Clone()
	record, _ := state.GetFile(file)
	unit, err := state.GetUnit(record.HomeUnit)
	f.check(err)
	return unit
}

func (f *fixture) getPrimaryNode(file base.FileID) *localcluster.Node {
	return f.cluster.FindNode(f.getHomeUnit(file).GetPrimary().Name)
}

func TestNewLeaderAbortsWritesOfOldLeader(t *testing.T) {
	f := newDefaultFixture(t)
	file, writer := f.createFile("file"), f.addHost("writer")
	f.check(writer.writeMediated(file, Segment{0, newBlock(1)}))
	oldLeader, endOldTerm := f.Coordinator, f.endTerm
	var staleWrite <-chan error
	release := f.holdQueue(func() {
		staleWrite = startAsync(func() error {
			return oldLeader.WriteFile(t.Context(), Requester{Requester: writer.Requester}, file, []Segment{{0, newBlock(2)}})
		})
	})
	f.log.isPartitioned.Store(true)
	f.beginTerm(f.config, f.Clone())
	f.addHost("successor").getWriteLayout(file, firstBlock)
	release()
	f.requireContents(file, 0, newBlock(1))
	endOldTerm()
	f.requireError(<-staleWrite, ErrTermEnded)
	f.requireContents(file, 0, newBlock(1))
}

func TestMediatedWriteSurvivesPowerLossOfUnit(t *testing.T) {
	f := newDefaultFixture(t)
	file, writer, node := f.createFile("file"), f.addHost("writer"), f.cluster.Units[0]
	faults := control.FaultClient{MetricsURL: node.MetricsURL}
	f.check(faults.SetFaults(t.Context(), control.Faults{IsCacheVolatile: true}))
	saved := bytes.Repeat([]byte{1}, 1<<20)
	f.check(writer.writeMediated(file, Segment{0, saved}))
	f.check(faults.CutPower(t.Context(), 1))
	node.Kill()
	f.check(node.Start())
	f.requireContents(file, 0, saved)

	var write <-chan error
	f.holdQueue(func() {
		write = startAsync(func() error { return writer.writeMediated(file, Segment{0, newBlock(2)}) })
	})
	node.Kill()
	f.check(node.Start())
	f.check(<-write)
	f.requireContents(file, 0, newBlock(2))
}

// registerKeyToFence is register for a key that will be fenced. A reconciliation may end its session,
// which proves no fence, so requireRefusal then also logs in again, as a host would.
func (h *host) registerKeyToFence(extent base.Extent) (requireRefusal func()) {
	writeDirect := h.register(extent)
	unit, _ := h.Clone().GetUnit(extent.Unit)
	record, _ := h.Clone().GetHost(h.name)
	login := h.Units.GetUnitLogin(unit, record, h.key)
	return func() {
		h.t.Helper()
		if err := writeDirect(1); !errors.Is(err, initiator.ErrSessionLost) {
			h.requireStatus(err, scsi.StatusReservationConflict)
			return
		}
		session, err := initiator.Login(h.t.Context(), login)
		if err == nil {
			defer session.Close()
			h.requireStatus(session.Register(h.t.Context(), h.key), scsi.StatusReservationConflict)
		} else if _, isRefusal := errors.AsType[iscsi.LoginStatus](err); !isRefusal {
			h.t.Fatalf("the login with a dead key has failed with %v, expected a refusal", err)
		}
	}
}

// requireNoStrayKey expects that no unit has a registration of a key whose fence is over.
func (f *fixture) requireNoStrayKey() {
	f.t.Helper()
	f.waitUntil("no fence is pending", func(state *metadata.State) bool { return len(state.ListFences()) == 0 })
	if problems := f.Units.CheckUnits(f.t.Context()); len(problems) > 0 {
		f.t.Fatalf("the units have the problems %q, expected none", problems)
	}
}

func TestSilentUnitBlocksOnlyItsFiles(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 2}, func(config *Config) { config.Units.SuspendTimeout = shortTimeout })
	blocked, unaffected := f.createFile("blocked"), f.createFile("unaffected")
	holder, successor := f.addHost("holder"), f.addHost("successor")
	requireRefusal := holder.registerKeyToFence(holder.getWriteLayout(blocked, firstBlock))
	holder.getWriteLayout(unaffected, firstBlock)
	node := f.getPrimaryNode(blocked)
	f.check(node.Pause())
	f.check(f.FenceHost(t.Context(), holder.name, "test")) // It returns once the unit is out of service.
	f.failOver()

	result := successor.startLayoutRequest(blocked, firstBlock)
	successor.getWriteLayout(unaffected, firstBlock)
	f.waitForReason(blocked, metadata.ErrUnitUnavailable.Error())
	f.check(node.Resume())
	f.check(<-result)
	requireRefusal()
	f.requireNoStrayKey()
}

// preemptDroppingConn loses every preempt while isDropping is set. Pings are
// still answered, as they are by a unit whose disk hangs.
type preemptDroppingConn struct {
	net.Conn
	isDropping  *atomic.Bool
	droppedSize int // Of the current PDU, still to be written.
}

func (c *preemptDroppingConn) Write(data []byte) (int, error) {
	if len(data) >= iscsi.HeaderSize && c.isDropping.Load() {
		if cdb := (*iscsi.Header)(data).CDB(); cdb.Opcode() == scsi.OpPersistentReserveOut && cdb.ServiceAction() == byte(scsi.PreemptAndAbort) {
			c.droppedSize = iscsi.HeaderSize + scsi.ReserveOutParametersSize
		}
	}
	if c.droppedSize > 0 {
		c.droppedSize -= len(data)
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestUnitThatAnswersNoPreemptLeavesService(t *testing.T) {
	var isDropping atomic.Bool
	f := newFixture(t, testcluster.Options{}, func(config *Config) {
		config.Units.SuspendTimeout = time.Second
		config.Units.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return &preemptDroppingConn{Conn: conn, isDropping: &isDropping}, nil
		}
	})
	file, holder := f.createFile("file"), f.addHost("holder")
	holder.getWriteLayout(file, firstBlock)
	isDropping.Store(true)
	fenced := startAsync(func() error { return f.FenceHost(t.Context(), holder.name, "test") })
	f.waitForUnitStatus(f.getHomeUnit(file).ID, metadata.UnitOutOfService)
	f.check(<-fenced)
}

func TestFencesDoNotAccumulateOnASilentUnit(t *testing.T) {
	f := newFixture(t, testcluster.Options{}, func(config *Config) { config.Units.SuspendTimeout = shortTimeout })
	file, departed := f.createFile("file"), f.addHost("departed")
	requireRefusal := departed.registerKeyToFence(base.Extent{Unit: f.getHomeUnit(file).ID})
	node := f.getPrimaryNode(file)
	f.check(node.Pause())
	f.waitForUnitStatus(f.getHomeUnit(file).ID, metadata.UnitOutOfService)
	f.check(f.FenceHost(t.Context(), departed.name, "test"))
	f.waitUntil("no fence is pending", func(state *metadata.State) bool { return len(state.ListFences()) == 0 })

	f.check(node.Resume())
	f.waitForUnitStatus(f.getHomeUnit(file).ID, metadata.UnitInService)
	requireRefusal()
	f.requireNoStrayKey()
}

func TestOldOrEmptyUnitIsQuarantined(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			f := newDefaultFixture(t)
			file, writer, node := f.createFile("file"), f.addHost("writer"), f.cluster.Units[0]
			replaceDisk := func(savedSuffix, installedSuffix string) {
				node.Kill()
				directory := node.DataDirectory
				f.check(errors.Join(os.Rename(directory, directory+savedSuffix), os.Rename(directory+installedSuffix, directory)))
				f.check(errors.Join(node.ClearRuntimeDirectory(), node.Start()))
			}
			f.check(writer.writeMediated(file, Segment{0, newBlock(1)}))
			node.Kill()
			f.check(exec.Command("cp", "-a", "--sparse=always", node.DataDirectory, node.DataDirectory+"old").Run())
			f.check(errors.Join(os.Mkdir(node.DataDirectory+"empty", 0o700), node.Start()))
			f.check(writer.writeMediated(file, Segment{0, newBlock(2)}))

			replaceDisk("current", disk)
			_, _, err := f.ReadFile(t.Context(), file, 0, newBlock(0))
			f.requireError(err, metadata.ErrQuarantined)
			replaceDisk(disk, "current")
			f.waitForUnitStatus(f.getHomeUnit(file).ID, metadata.UnitInService)
			f.requireContents(file, 0, newBlock(2))
		})
	}
}

func TestPromotedMirrorKeepsDataAndFences(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitReplicaCount: 2}, nil)
	file, writer, fenced := f.createFile("file"), f.addHost("writer"), f.addHost("fenced")
	fenced.register(fenced.getWriteLayout(file, firstBlock))
	f.check(f.FenceHost(t.Context(), fenced.name, "test"))
	for value := range byte(2) { // The second round promotes the replica that the first has wiped.
		f.waitUntil("the pair is in sync", func(*metadata.State) bool { return f.getHomeUnit(file).Mirror.IsRedundant() })
		f.check(writer.writeMediated(file, Segment{0, newBlock(value + 1)}))
		// Without a leader the in-sync set cannot shrink, so the primary is not the last copy.
		f.waitUntil("a term ends with the pair in sync", func(*metadata.State) bool {
			if !f.getHomeUnit(file).Mirror.IsRedundant() {
				return false
			}
			if f.endTerm(); f.getHomeUnit(file).Mirror.IsRedundant() {
				return true
			}
			f.failOver()
			return false
		})
		node := f.getPrimaryNode(file)
		node.Kill()
		f.failOver()
		f.requireContents(file, 0, newBlock(value+1))
		f.check(errors.Join(node.Wipe(), node.Start()))
	}
	testcluster.WaitUntil(t, "the unit has no stray key", func() bool { return len(f.Units.CheckUnits(t.Context())) == 0 })
}

func TestConcurrentRelocationsAreBounded(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 2}, nil)
	relocate := func(ctx context.Context, file base.FileID) error {
		_, err := f.RelocateBatch(ctx, metadata.BeginRelocation{File: file, Destination: 1})
		return err
	}
	var holders []*host
	var results []<-chan error
	for index := range maxRelocationCount {
		file, holder := f.createFile(fmt.Sprint("file", index)), f.addHost(fmt.Sprint("holder", index))
		holder.getWriteLayout(file, firstBlock)
		holders, results = append(holders, holder), append(results, startAsync(func() error { return relocate(t.Context(), file) }))
		holder.waitForRecall()
	}
	excess := f.createFile("excess")
	ctx, cancel := context.WithTimeout(t.Context(), shortTimeout)
	defer cancel()
	f.requireError(relocate(ctx, excess), context.DeadlineExceeded)
	for index, holder := range holders {
		holder.answerRecall()
		f.check(<-results[index])
	}
	f.check(relocate(t.Context(), excess))
}

func TestDrainRecallsWriterAndMovesData(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 2}, nil)
	image := f.createImage()
	writer, source := f.addHost("writer").attachImage(image), f.getHomeUnit(image)
	var segments []Segment
	for offset := base.FileOffset(0); offset < fileSize; offset += metadata.DefaultExtentSize { // Two batches.
		segments = append(segments, Segment{offset, newBlock(byte(len(segments) + 1))})
	}
	f.check(writer.writeMediated(image, segments...))
	writeDirect := writer.register(writer.getWriteLayout(image, firstBlock))

	apply(f, metadata.DrainUnit{Unit: source.ID, Draining: true})
	writer.waitForRecall()
	f.check(writeDirect(0xff))
	segments[0].Data = newBlock(0xff)
	writer.answerRecall()
	f.waitUntil("the unit is empty", func(state *metadata.State) bool { return len(state.ListUnitFiles(source.ID)) == 0 })
	apply(f, metadata.RemoveUnit{Unit: source.ID})
	f.cluster.FindNode(source.GetPrimary().Name).Kill()
	for _, segment := range segments {
		f.requireContents(image, segment.Offset, append(segment.Data, newBlock(0)...))
	}
}
