package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestReadBehindAHeldRangeEndsAfterMaxWait(t *testing.T) {
	f := newFixture(t, testcluster.Options{}, func(config *Config) { config.MaxWait = time.Second })
	file, writer := f.createFile("file"), f.addHost("writer")
	var write <-chan error
	release := f.holdQueue(func() {
		write = startAsync(func() error { return writer.writeMediated(file, Segment{0, newBlock(1)}) })
	})
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	_, _, err := f.ReadFile(ctx, file, 0, newBlock(0))
	f.requireError(err, ErrDelay)
	release()
	f.check(<-write)
}

func TestDrainWithoutADestinationDoesNotOccupyItsWorker(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 2}, func(config *Config) { config.MaxWait = time.Hour })
	file := f.createFile("file")
	f.check(f.addHost("writer").writeMediated(file, Segment{0, newBlock(1)}))
	f.waitForZeroing()
	destination, node := f.getOtherUnit(file)
	node.Kill()
	apply(f, metadata.SuspendUnit{Unit: destination.ID})
	apply(f, metadata.DrainUnit{Unit: f.getHomeUnit(file).ID, Draining: true})
	testcluster.WaitUntil(t, "the step has ended", func() bool { return len(f.Units.Jobs.ListFailures()) > 0 })
}

func TestRequestsDoNotWaitInTheirSlotsForAUnitOutOfService(t *testing.T) {
	f := newFixture(t, testcluster.Options{}, func(config *Config) { config.MaxWait = time.Hour })
	file, unit := f.createWrittenFile("file")
	sender := f.addHost("sender")
	f.cluster.Units[0].Kill()
	apply(f, metadata.SuspendUnit{Unit: unit})
	ctx, cancel := context.WithTimeout(WithSender(t.Context(), sender.Client), testcluster.Timeout)
	defer cancel()
	_, _, err := f.ReadFile(ctx, file, 0, newBlock(0))
	f.requireError(err, ErrDelay)
	_, err = f.GetLayout(ctx, metadata.RequestID{}, metadata.GetLayout{Requester: sender.Requester, File: file, Mode: base.IOModeReadWrite, Required: firstBlock})
	f.requireError(err, ErrDelay)
	f.requireError(f.WriteFile(ctx, Requester{Requester: sender.Requester}, file, []Segment{{0, newBlock(2)}}), ErrDelay)
}
