package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/client/layout"
	"github.com/fencefs/fencefs/internal/client/writeback"
	"github.com/fencefs/fencefs/internal/extentio"
	iscsi "github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/retention"
)

const maxBurstLength = 16

// burst is a series of writes, reads and syncs of one file that do not wait for each other.
// They pass through the shipped layout cache and write-back pipeline.
type burst struct {
	*client
	fileName  string
	opened    handle
	requester metadata.Requester
	startTime time.Duration

	cache    layout.Cache
	stateID  metadata.StateID
	pipeline writeback.Pipeline[[]*write] // A waiter is the writes that a sync saves.
	queues   map[base.UnitID]*commandQueue
	// mustRetireKey is set by a result that no login can recover from.
	mustRetireKey bool

	// writes[i] is stored as a block whose first byte is i.
	writes      []*write
	syncedCount int // The writes that belong to a waiter.
	readCount   int // In flight.
}

// runBurst returns the error of the first layout request, or else nil once every write is saved or lost.
func (c *client) runBurst(name string, first target) error {
	c.returnRecalledLayouts()
	c.forgetExtents(first.file, base.WholeFile())
	b := &burst{client: c, fileName: name, opened: c.handles[name], requester: first.requester, startTime: c.now, queues: map[base.UnitID]*commandQueue{}}
	if b.opened.file != first.file {
		return nil // The client has been replaced during a return.
	}
	log, err := retention.Create("", first.file, retention.MaxRecordSize, nil)
	if err != nil {
		panic(err)
	}
	// The small capacity causes flushes without a sync.
	b.pipeline.Initialize(b, &b.cache, blocksPerFile*base.BlockSize, maxBurstLength*base.BlockSize)
	b.pipeline.SetLog(log)
	defer func() { _ = b.pipeline.CloseLog() }()

	for remaining := 1 + c.random.IntN(maxBurstLength); remaining > 0 && err == nil && b.pipeline.IsRunning(); remaining-- {
		address := blockAddress{first.file, c.random.IntN(1 + c.random.IntN(blocksPerFile))}
		switch percentile := c.random.IntN(100); {
		case percentile < 55:
			err = b.submitWrite(address)
		case percentile < 70:
			b.submitRead(address)
		case percentile < 85:
			b.submitSync()
		default:
			c.task.sleep(c.drawDuration(4 * networkLatency))
		}
	}
	b.submitSync()
	b.drain()
	if len(b.writes) > 0 {
		return nil
	}
	return err
}

func (b *burst) submitWrite(address blockAddress) error {
	_, isMissing := b.cache.FindMissing(address.getRange(), layout.AccessWrite)
	if isMissing {
		err := b.fetchExtents(address)
		if err != nil {
			return err
		}
	}
	plan, _ := b.cache.PlanMutation(address.getRange(), layout.AccessWrite)
	if b.queues[plan.Unit()] == nil {
		err := b.openQueue(plan.Unit())
		if err != nil {
			return err
		}
	}
	if b.checker.isBeforeRestore(b.startTime) {
		return metadata.ErrFenced
	}
	next := b.checker.beginWrite(b.name, target{address, b.requester}, false)
	if previous := b.findLatestWrite(address); previous != nil {
		previous.successor = next
	}
	data := make([]byte, base.BlockSize)
	data[0], b.writes = byte(len(b.writes)), append(b.writes, next)
	return b.pipeline.Append(plan, data, 0)
}

func (b *burst) findLatestWrite(address blockAddress) *write {
	for _, w := range slices.Backward(b.writes) {
		if w.blockAddress == address {
			return w
		}
	}
	return nil
}

// fetchExtents makes a block writable. Commits finish while it waits, so its reply may be outdated.
func (b *burst) fetchExtents(address blockAddress) error {
	var call layout.Call
	b.cache.BeginCall(&call)
	defer b.cache.EndCall(&call)
	if b.requester.Attachment != 0 && b.cache.IsHole(address.getRange()) {
		b.record("batched allocation")
		ranges := []base.FileRange{blockAddress{address.file, b.random.IntN(blocksPerFile)}.getRange(), address.getRange()}
		extents, err := sendCommand(b.client, address.file, metadata.AllocateExtents{Requester: b.requester, Key: b.key, File: address.file, Ranges: ranges})
		for _, extent := range extents {
			b.cache.Merge(&call, extentio.Map{extent})
		}
		return err
	}
	window := base.NewRange(address.getRange().Start, uint64(1+b.random.IntN(blocksPerFile-address.index))*base.BlockSize)
	grant, err := sendCommand(b.client, address.file, metadata.GetLayout{
		Requester: b.requester, File: address.file, Mode: base.IOModeReadWrite, Required: address.getRange(), Range: window, IncludeHoles: true,
	})
	if err == nil {
		b.stateID = grant.StateID
		b.cache.Merge(&call, slices.Clone(grant.Extents))
	}
	return err
}

// submitRead reads a block that has cached storage. It must observe the burst's earlier writes, saved or not.
func (b *burst) submitRead(address blockAddress) {
	commands := new(extentio.CommandList).AddRead(b.cache.Extents(), address.getRange().Start, make([]byte, base.BlockSize))
	if len(commands) == 0 || b.queues[commands[0].Unit] == nil {
		return
	}
	read, expected, startTime := &queuedCommand{Command: commands[0]}, b.findLatestWrite(address), b.now
	complete := func(_ *iscsi.Command, err error) {
		b.readCount--
		if err != nil {
			b.pipeline.Interrupt()
		}
		if !b.pipeline.IsRunning() {
			return
		}
		b.checker.checkRead(b.name, address, startTime, read.data)
		if slices.Index(b.writes, read.data) < slices.Index(b.writes, expected) {
			b.reportFailure("%s read %s, expected its own %s", b.name, read.data, expected)
		}
	}
	extentio.PrepareCommands(commands, iscsi.CompleterFunc(complete), b.pipeline.PrepareRead(address.getRange()))
	b.readCount++
	b.queues[read.Unit].enqueue(read)
}

func (b *burst) submitSync() {
	b.pipeline.Sync(b.writes[b.syncedCount:])
	b.syncedCount = len(b.writes)
}

// drain waits until the log is empty, and recovers from failures as the client does.
func (b *burst) drain() {
	for {
		switch {
		case !b.pipeline.IsQuiescent() || b.readCount > 0:
			b.task.sleep(4 * networkLatency)
		case b.pipeline.IsClean():
			return
		case b.pipeline.IsRunning():
			panic("a quiescent pipeline has records that a sync covers")
		case b.mustRetireKey:
			b.recoverFrom(metadata.ErrFenced)
			b.pipeline.ChangeKey()
			b.pipeline.FinishRecovery(b.replayThroughServer())
		default:
			b.replayDirectly()
		}
	}
}

func (b *burst) replayDirectly() {
	b.task.sleep(b.drawDuration(retryInterval))
	for _, u := range b.units {
		if b.queues[u.id] == nil {
			continue
		}
		err := b.openQueue(u.id)
		if err != nil {
			b.mustRetireKey = true
			return
		}
	}
	b.record("log replayed directly", b.name)
	b.pipeline.Replay()
}

// replayThroughServer returns why the records are lost, or nil.
func (b *burst) replayThroughServer() (loss error) {
	for record := range b.pipeline.Records() {
		data := b.writes[record.Data[0]]
		loss = metadata.ErrOwnershipLost
		b.runOperation(b.fileName, data.index, func(block target) error {
			if block.file != data.file || block.requester.Attachment != data.attachment || b.checker.isBeforeRestore(b.startTime) {
				return nil
			}
			block.requester.Resume = true
			loss = b.writeMediated(block, data)
			return loss
		})
		if loss != nil {
			return loss
		}
	}
	b.record("log replayed through the server", b.name)
	return nil
}

// NewCompleter implements writeback.Driver.
func (b *burst) NewCompleter(batch *writeback.Batch[[]*write]) iscsi.Completer {
	return iscsi.CompleterFunc(func(_ *iscsi.Command, err error) {
		outcome := writeback.OutcomeSucceeded
		if err != nil {
			outcome = writeback.OutcomeUnknown
		}
		b.pipeline.FinishCommand(batch, outcome)
	})
}

// EnqueueCommands implements writeback.Driver.
func (b *burst) EnqueueCommands(commands []*extentio.Command) {
	for _, command := range commands {
		b.queues[command.Unit].enqueue(&queuedCommand{Command: command})
	}
}

// StartCommit implements writeback.Driver. A commit uses no slot, so one that has timed out may still be applied.
func (b *burst) StartCommit(batch *writeback.Batch[[]*write], ranges []base.FileRange, size base.FileOffset) {
	command := metadata.CommitLayout{Client: b.id, File: b.opened.file, StateID: b.stateID, Ranges: ranges, MinSize: uint64(size)}
	b.startTask(func(t *task) {
		_, err := callLeader(&client{process: b.process, task: t}, func(l *leader, handler *task) (struct{}, error) {
			return struct{}{}, submit(l, handler, command)
		})
		switch {
		case err == nil:
			b.pipeline.FinishCommit(batch, writeback.OutcomeSucceeded)
		case errors.Is(err, errTimeout):
			b.record("commit repeated", b.name)
			b.pipeline.FinishCommit(batch, writeback.OutcomeRejected)
		default:
			b.mustRetireKey = true
			b.pipeline.FinishCommit(batch, writeback.OutcomeUnknown)
		}
	})
}

// CompleteWaiter implements writeback.Driver.
func (b *burst) CompleteWaiter(writes []*write, err error) {
	if err != nil {
		b.record("unsynced writes lost", b.name, err)
		return
	}
	for _, saved := range writes {
		if saved.attachment != 0 {
			b.checker.checkView(saved, b.opened.viewTime)
		}
		b.checker.recordSave(saved, b.pipeline.State() == writeback.StateRegranting)
		b.host.lastSaveTime = b.now
	}
}
