package coordinator

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/restore/inference"
	"github.com/fencefs/fencefs/internal/server/restore/survey"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func (f *fixture) waitForZeroing() {
	f.t.Helper()
	f.waitUntil("zeroing has ended", func(state *metadata.State) bool { return state.GetPoolSpace().Dirty == 0 })
}

// getOtherUnit returns the unit of a fixture with two that is not the home of file.
func (f *fixture) getOtherUnit(file base.FileID) (metadata.Unit, *localcluster.Node) {
	unit, err := f.Clone().GetUnit(3 - f.getHomeUnit(file).ID)
	f.check(err)
	return unit, f.cluster.FindNode(unit.GetPrimary().Name)
}

func (f *fixture) startRelocation(file base.FileID, destination base.UnitID) <-chan error {
	return startAsync(func() error {
		_, err := f.RelocateBatch(f.t.Context(), metadata.BeginRelocation{File: file, Destination: destination})
		return err
	})
}

func TestImageOutlivesTheDestinationOfItsRelocation(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 2}, nil)
	image := f.createImage()
	writer, source := f.addHost("writer").attachImage(image), f.getHomeUnit(image)
	f.check(writer.writeMediated(image, Segment{0, newBlock(1)}))
	f.waitForZeroing()
	destination, node := f.getOtherUnit(image)
	faults := control.FaultClient{MetricsURL: node.MetricsURL}
	f.check(faults.SetFaults(t.Context(), control.Faults{IsQueueHeld: true}))
	relocation := f.startRelocation(image, destination.ID)
	testcluster.WaitUntil(t, "the copy is held", func() bool {
		counters, err := faults.GetCounters(t.Context())
		return err == nil && counters.HeldCommandCount > 0
	})

	node.Kill()
	f.check(writer.writeMediated(image, Segment{0, newBlock(2)}))
	f.check(errors.Join(node.Wipe(), node.Start()))
	f.requireError(<-relocation, metadata.ErrQuarantined)
	if files := f.Clone().ListUnitFiles(destination.ID); len(files) > 0 || f.getHomeUnit(image).ID != source.ID {
		t.Fatalf("files %v depend on the lost destination", files)
	}
	f.requireContents(image, 0, newBlock(2))
	apply(f, metadata.RemoveUnit{Unit: destination.ID})
}

func TestDrainBacksOffFromACorruptBlock(t *testing.T) {
	const measurementTime, maxAttemptCount = 3 * time.Second, 4
	f := newFixture(t, testcluster.Options{UnitCount: 2}, func(config *Config) {
		config.Logger, config.Units.KeepsReuseLog = slog.New(slog.DiscardHandler), true
	})
	image := f.createImage()
	f.check(f.addHost("writer").attachImage(image).writeMediated(image, Segment{0, newBlock(1)}))
	file, _ := f.Clone().GetFile(image)
	corruptRange := f.Clone().MapExtents(file, firstBlock, 1)[0].StorageRange()
	f.check(control.FaultClient{MetricsURL: f.getPrimaryNode(image).MetricsURL}.Corrupt(t.Context(), corruptRange))
	f.waitForZeroing()

	before, _ := f.getOtherUnit(image)
	startTime := time.Now()
	apply(f, metadata.DrainUnit{Unit: file.HomeUnit, Draining: true})
	countRecords := func() int {
		after, _ := f.getOtherUnit(image)
		return int(after.ZeroingCount - before.ZeroingCount)
	}
	testcluster.WaitUntil(t, "the drain has made an attempt", func() bool { return countRecords() > 0 })
	time.Sleep(measurementTime - time.Since(startTime))
	recordCount, elapsed := countRecords(), time.Since(startTime)
	if limit := maxAttemptCount + int((elapsed-measurementTime)/drainJob.MinBackoff); recordCount > limit {
		t.Fatalf("the drain used %d reuse log records in %v, expected at most %d", recordCount, elapsed, limit)
	}
}

func TestDrainMovesEverythingAroundACorruptBlockAndReportsIt(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 2}, func(config *Config) { config.Logger = slog.New(slog.DiscardHandler) })
	image := f.createImage()
	writer, data := f.addHost("writer").attachImage(image), slices.Concat(newBlock(1), newBlock(2), newBlock(3))
	f.check(writer.writeMediated(image, Segment{0, data}))
	file, _ := f.Clone().GetFile(image)
	corruptRange := f.Clone().MapExtents(file, base.NewRange(base.FileOffset(base.BlockSize), base.BlockSize), 1)[0].StorageRange()
	f.check(control.FaultClient{MetricsURL: f.getPrimaryNode(image).MetricsURL}.Corrupt(t.Context(), corruptRange))

	apply(f, metadata.DrainUnit{Unit: file.HomeUnit, Draining: true})
	f.waitUntil("only the corrupt block remains, and is reported", func(state *metadata.State) bool {
		failures := f.Units.Jobs.ListFailures()
		return state.GetUnitSpace(file.HomeUnit).Allocated == base.BlockSize &&
			len(failures) == 1 && strings.Contains(failures[0].LastError.Error(), "bytes 4096 to 8192")
	})
	if _, _, err := f.ReadFile(t.Context(), image, base.BlockSize, newBlock(0)); !isMediumError(err) {
		t.Fatalf("a read of the corrupt block returned %v, expected a medium error", err)
	}
	f.check(writer.writeMediated(image, Segment{base.BlockSize, newBlock(2)}))
	f.waitUntil("the unit is empty", func(state *metadata.State) bool { return state.GetUnitSpace(file.HomeUnit).Allocated == 0 })
	f.requireContents(image, 0, data)
}

// observedConn calls onWrite before each write.
type observedConn struct {
	net.Conn
	onWrite func(data []byte)
}

func (c observedConn) Write(data []byte) (int, error) {
	c.onWrite(data)
	return c.Conn.Write(data)
}

// A restore trusts the target of a recorded move, so the record must not share a flush with the copy.
func TestCopyIsDurableBeforeItsRecord(t *testing.T) {
	var onRecord atomic.Pointer[func()]
	f := newFixture(t, testcluster.Options{UnitCount: 2}, func(config *Config) {
		keepReuseLog(config)
		config.Units.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return observedConn{conn, func(data []byte) {
				if !bytes.Contains(data, []byte("fencefs-reuse-1")) {
					return
				}
				if callback := onRecord.Swap(nil); callback != nil {
					(*callback)()
				}
			}}, nil
		}
	})
	image, data := f.createImage(), bytes.Repeat([]byte{1}, 1<<20)
	f.check(f.addHost("writer").attachImage(image).writeMediated(image, Segment{0, data}))
	f.waitForZeroing()
	destination, node := f.getOtherUnit(image)
	faults := control.FaultClient{MetricsURL: node.MetricsURL}
	f.check(faults.SetFaults(t.Context(), control.Faults{IsCacheVolatile: true}))
	before, err := faults.GetCounters(t.Context())
	f.check(err)
	var atRecord control.Counters
	onRecord.Store(new(func() { atRecord, _ = faults.GetCounters(t.Context()) }))

	f.check(<-f.startRelocation(image, destination.ID))
	if atRecord.WrittenBytes-before.WrittenBytes != uint64(len(data)) || atRecord.FlushCount == before.FlushCount {
		t.Fatalf("the destination's counters went from %+v to %+v before the record, expected the copy and a flush", before, atRecord)
	}
	f.cutPower(node)
	f.requireContents(image, 0, data)
}

func (f *fixture) cutPower(node *localcluster.Node) {
	f.check(control.FaultClient{MetricsURL: node.MetricsURL}.CutPower(f.t.Context(), 1))
	node.Kill()
	f.check(node.Start())
}

func TestRelocationRelievesAFullDisk(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 2}, nil)
	image := f.createImage()
	f.check(f.addHost("writer").attachImage(image).writeMediated(image, Segment{0, newBlock(1)}))
	f.waitForZeroing()
	destination, _ := f.getOtherUnit(image)
	source := control.FaultClient{MetricsURL: f.getPrimaryNode(image).MetricsURL}
	fullDigest, err := source.GetDigest(t.Context())
	f.check(errors.Join(err, source.SetFaults(t.Context(), control.Faults{IsDiskFull: true})))

	f.check(<-f.startRelocation(image, destination.ID))
	f.requireContents(image, 0, newBlock(1))
	testcluster.WaitUntil(t, "the source is zeroed although it accepts no record", func() bool {
		digest, err := source.GetDigest(t.Context())
		return err == nil && digest != fullDigest
	})
}

func (f *fixture) planRestore(backup *metadata.State) survey.Plan {
	s, err := survey.Config{Config: f.config.Units}.Begin(f.t.Context(), backup, nil, nil)
	f.check(err)
	defer s.Close(f.t.Context())
	plan, err := inference.NewPlanner(s).MakePlan(f.t.Context())
	f.check(err)
	return plan
}

// The full source has no record of the move, and only the destination knows where the newest data is.
func TestRestoreNamesAnImageThatLeftAFullDiskForALostUnit(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 2}, keepReuseLog)
	image := f.createImage()
	f.check(f.addHost("writer").attachImage(image).writeMediated(image, Segment{0, newBlock(1)}))
	f.waitForZeroing()
	backup, source := f.Clone(), f.getPrimaryNode(image)
	destination, destinationNode := f.getOtherUnit(image)
	backupWithoutDestination := backup.Clone()
	_, err := metadata.Execute(backupWithoutDestination, metadata.Header{}, metadata.RemoveUnit{Unit: destination.ID})
	f.check(errors.Join(err, control.FaultClient{MetricsURL: source.MetricsURL}.SetFaults(t.Context(), control.Faults{IsDiskFull: true})))
	f.check(<-f.startRelocation(image, destination.ID))
	f.endTerm()

	requireRisks := func(backup *metadata.State, expected ...survey.RiskKind) {
		t.Helper()
		risks := f.planRestore(backup).Risks
		isExpected := func(risk survey.Risk, kind survey.RiskKind) bool {
			return risk.Kind == kind && slices.Equal(risk.Paths, []string{"image"})
		}
		if !slices.EqualFunc(risks, expected, isExpected) {
			t.Fatalf("the risks are %+v, expected the kinds %v for the image", risks, expected)
		}
	}
	requireRisks(backup)
	requireRisks(backupWithoutDestination, survey.RiskOther)
	destinationNode.Kill()
	source.Kill()
	f.check(source.Start())
	testcluster.WaitUntil(t, "the source answers", func() bool { return len(f.readMarks()) == 1 })
	requireRisks(backup, survey.RiskLostUnit)
}

// The destination stops between the commit and its record, and the source is zeroed meanwhile.
func TestRestoreFollowsACommitThatItsDestinationHasNotRecorded(t *testing.T) {
	for name, isSourceFull := range map[string]bool{"RecordedMove": false, "OmittedMove": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testcluster.Options{UnitCount: 2}, keepReuseLog)
			image := f.createImage()
			f.check(f.addHost("writer").attachImage(image).writeMediated(image, Segment{0, newBlock(1)}))
			f.waitForZeroing()
			backup, source := f.Clone(), f.getHomeUnit(image)
			sourceFaults := control.FaultClient{MetricsURL: f.getPrimaryNode(image).MetricsURL}
			destination, node := f.getOtherUnit(image)
			f.check(sourceFaults.SetFaults(t.Context(), control.Faults{IsDiskFull: isSourceFull}))
			relocation := apply(f, metadata.BeginRelocation{File: image, Destination: destination.ID, MaxBytes: relocationBatchSize})
			f.check(f.copyRelocation(f.Units.ReuseLogs.IdentifyRelocation(relocation), relocation))
			f.check(sourceFaults.SetFaults(t.Context(), control.Faults{}))
			node.Kill()
			apply(f, metadata.EndRelocation{File: image, Commit: true})
			f.waitUntil("the source is zeroed", func(state *metadata.State) bool { return state.GetUnitSpace(source.ID).Dirty == 0 })
			f.endTerm()

			if risks := f.planRestore(backup).Risks; len(risks) != 1 || risks[0].Kind != survey.RiskLostUnit {
				t.Fatalf("the risks without the destination are %+v, expected its loss", risks)
			}
			f.check(node.Start())
			testcluster.WaitUntil(t, "the destination answers", func() bool { return len(f.readMarks()) == 2 })
			if plan := f.planRestore(backup); len(plan.Risks) > 0 || !slices.Equal(plan.FollowedPaths, []string{"image"}) {
				t.Fatalf("the restore follows %q with the risks %+v, expected the image and no risk", plan.FollowedPaths, plan.Risks)
			}
		})
	}
}

// The backup's flush counter lags, so only the reuse log shows that the disk is old.
func TestRestoreNamesTheImagesOfAUnitWhoseLogIsShort(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 1}, keepReuseLog)
	image := f.createImage()
	f.check(f.addHost("writer").attachImage(image).writeMediated(image, Segment{0, newBlock(1)}))
	f.waitForZeroing()
	backup := f.Clone()
	_, err := metadata.Execute(backup, metadata.Header{}, metadata.MarkZeroed{Unit: f.getHomeUnit(image).ID})
	f.check(err)
	f.endTerm()
	if risks := f.planRestore(backup).Risks; len(risks) != 1 || risks[0].Kind != survey.RiskOther || !slices.Equal(risks[0].Paths, []string{"image"}) {
		t.Fatalf("the risks are %+v, expected one of kind RiskOther for the image", risks)
	}
}

func TestCommitIsRecordedAfterMovesHaveUsedTheRecordBudget(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 2, UnitSize: 1 << 30}, keepReuseLog)
	image := f.createImage()
	f.check(f.addHost("writer").attachImage(image).writeMediated(image, Segment{0, newBlock(1)}))
	f.waitForZeroing()
	apply(f, metadata.RecordBackup{})
	destination, _ := f.getOtherUnit(image)
	relocation := apply(f, metadata.BeginRelocation{File: image, Destination: destination.ID, MaxBytes: relocationBatchSize})
	id := f.Units.ReuseLogs.IdentifyRelocation(relocation)
	err := f.copyRelocation(id, relocation)
	for count := 0; err == nil && count < 1000; count++ {
		err = f.Units.RecordMoves(t.Context(), id, relocation, make([]uint32, len(relocation.Moves)))
	}
	if err == nil || !strings.Contains(err.Error(), "no record to spare") {
		t.Fatalf("RecordMoves returned %v, expected a refusal for lack of budget", err)
	}
	apply(f, metadata.EndRelocation{File: image, Commit: true})
	f.check(f.Units.RecordCommit(t.Context(), id, relocation))
}
