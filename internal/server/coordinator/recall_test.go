package coordinator

import (
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/testcluster"
)

var secondBlock = base.FileRange{Start: base.BlockSize, End: 2 * base.BlockSize}

func TestWaitersAreServedInOrder(t *testing.T) {
	f := newDefaultFixture(t)
	file := f.createFile("file")
	hosts := []*host{f.addHost("holder"), f.addHost("first"), f.addHost("second"), f.addHost("third")}
	hosts[0].getWriteLayout(file, firstBlock.Join(secondBlock))
	var results []<-chan error
	for index, waiter := range hosts[1:] {
		results = append(results, waiter.startLayoutRequest(file, firstBlock))
		testcluster.WaitUntil(t, "the request is queued", func() bool { return len(f.queue.List(file)) == index+1 })
	}
	f.addHost("disjoint").getWriteLayout(file, base.NewRange[base.FileOffset](1<<20, 1))
	if recalled := hosts[0].waitForRecall().Range; recalled != firstBlock {
		t.Fatalf("recalled %v, expected only the overlap %v", recalled, firstBlock)
	}
	for index, result := range results {
		hosts[index].answerRecall()
		f.check(<-result)
	}
}

func TestGrantSharesTheRoundOfTheReturnAndFailsWithIt(t *testing.T) {
	f := newDefaultFixture(t)
	file, holder, waiter := f.createFile("file"), f.addHost("holder"), f.addHost("waiter")
	holder.getWriteLayout(file, firstBlock)
	granted := waiter.startLayoutRequest(file, firstBlock)
	returnInOneRound := func(command metadata.ReturnLayout) error {
		f.log.rounds.Lock()
		returned := startAsync(func() error {
			_, err := f.ReturnLayout(t.Context(), metadata.RequestID{}, command)
			return err
		})
		testcluster.WaitUntil(t, "the grant is proposed", func() bool { return len(f.holds.List(file)) == 1 && f.log.countQueued() >= 2 })
		f.log.rounds.Unlock()
		return <-returned
	}
	valid := holder.waitForRecall().NewReturn()
	invalid := valid
	invalid.StateID.Number++
	f.check(returnInOneRound(invalid)) // It releases nothing.
	testcluster.WaitUntil(t, "the attempt has ended", func() bool { return len(f.holds.List(file)) == 0 })
	if _, isGranted := f.findLayout(waiter.Client, file); isGranted {
		t.Fatal("the waiter has a layout although the holder returned nothing")
	}
	f.check(returnInOneRound(valid))
	f.check(<-granted)
}

func TestCrossedRequestsDoNotDeadlock(t *testing.T) {
	f := newDefaultFixture(t)
	file, a, b := f.createFile("file"), f.addHost("a"), f.addHost("b")
	a.getWriteLayout(file, firstBlock)
	b.getWriteLayout(file, secondBlock)
	resultOfA := a.startLayoutRequest(file, secondBlock)
	b.waitForRecall()
	// b answers no recall while a request of its own is outstanding.
	f.requireError(<-b.startLayoutRequest(file, firstBlock), ErrRecallConflict)
	f.requireError(<-b.startLayoutRequest(file, secondBlock), ErrRecallConflict)
	f.check(b.writeMediated(file, Segment{secondBlock.Start, newBlock(1)})) // It may still flush through the server.
	b.answerRecall()
	f.check(<-resultOfA)
}

func TestRecallCancelsQueuedRequestOfHolder(t *testing.T) {
	f := newDefaultFixture(t)
	file, a, b := f.createFile("file"), f.addHost("a"), f.addHost("b")
	a.getWriteLayout(file, firstBlock)
	b.getWriteLayout(file, secondBlock)
	resultOfA := a.startLayoutRequest(file, secondBlock)
	b.waitForRecall()
	resultOfC := f.addHost("c").startLayoutRequest(file, firstBlock)
	f.requireError(<-resultOfA, ErrRecallConflict)
	a.answerRecall()
	f.check(<-resultOfC)
}

func TestReaderDoesNotRecallWriter(t *testing.T) {
	f := newDefaultFixture(t)
	file, writer := f.createFile("file"), f.addHost("writer")
	f.check(writer.register(writer.getWriteLayout(file, firstBlock))(1))
	_, err := f.addHost("reader").requestLayout(file, base.IOModeRead, firstBlock)
	f.requireError(err, ErrHasWriter)
	f.requireContents(file, 0, newBlock(0)) // Not committed yet.
	apply(f, metadata.CommitLayout{Client: writer.Client, File: file, Ranges: []base.FileRange{firstBlock}})
	f.requireContents(file, 0, newBlock(1))
	if recalls := f.listRecalls(); len(recalls) != 0 {
		t.Fatalf("reading caused the recalls %+v", recalls)
	}
}

func TestHeldExtentsAreFetchedWithoutLogEntry(t *testing.T) {
	f := newDefaultFixture(t)
	image := f.createImage()
	writer := f.addHost("writer").attachImage(image)
	writer.getWriteLayout(image, firstBlock)
	layout, _ := f.findLayout(writer.Client, image)
	command := metadata.GetLayout{
		Requester: writer.Requester, File: image, Mode: base.IOModeReadWrite, Required: secondBlock, Range: base.FileRange{End: fileSize}, IncludeHoles: true,
	}
	grant, err := f.GetLayout(t.Context(), metadata.RequestID{}, command)
	if f.check(err); grant.StateID != layout.StateID || len(grant.Extents) != 2 || grant.Extents[0].State != base.InvalidData {
		t.Fatalf("grant is %+v, expected stateid %v, one uncommitted extent and one hole", grant, layout.StateID)
	}
	command.Required = base.NewRange(grant.Extents[1].Range.Start, 1)
	grant, err = f.GetLayout(t.Context(), metadata.RequestID{}, command)
	if f.check(err); grant.Extents[0].State != base.InvalidData {
		t.Fatalf("a request for a hole gave %+v, expected an allocation", grant.Extents[0])
	}
}

func TestBlockedRequestTimesOut(t *testing.T) {
	f := newFixture(t, testcluster.Options{}, func(config *Config) { config.MaxWait = shortTimeout })
	f.waitUntil("space is zeroed", func(state *metadata.State) bool { return state.GetPoolSpace().Zeroed > 0 })
	file := f.createFile("file")
	f.addHost("holder").getWriteLayout(file, firstBlock)
	f.requireError(<-f.addHost("waiter").startLayoutRequest(file, firstBlock), ErrDelay)
}

func TestUnansweredRecallEndsInFence(t *testing.T) {
	for cause, configure := range map[string]func(*Config){
		"with a recall waiting": func(config *Config) { config.RecallTimeout = shortTimeout },
		"no layout return":      func(config *Config) { config.LeaseTime = 3 * time.Second },
	} {
		t.Run(cause, func(t *testing.T) {
			f := newFixture(t, testcluster.Options{}, configure)
			image := f.createImage()
			holder, successor := f.addHost("holder").attachImage(image), f.addHost("successor").attachImage(image)
			f.check(holder.writeMediated(image, Segment{0, newBlock(1)}))
			writeDirect := holder.register(holder.getWriteLayout(image, firstBlock))
			var queuedWrite <-chan error
			release := f.holdQueue(func() { queuedWrite = startAsync(func() error { return writeDirect(2) }) })

			successor.getWriteLayout(image, firstBlock)
			release()
			f.requireStatus(<-queuedWrite, scsi.StatusTaskAborted)
			f.requireStatus(writeDirect(3), scsi.StatusReservationConflict)
			apply(f, metadata.RenewKey{Client: holder.Client})
			f.requireError(holder.writeMediated(image, Segment{0, newBlock(4)}), metadata.ErrOwnershipLost)
			f.requireContents(image, 0, newBlock(1))
			for _, event := range f.Clone().ListEvents(0) {
				if event.Kind == metadata.EventFence && strings.Contains(event.Cause, cause) {
					return
				}
			}
			t.Fatalf("no fence event has the cause %q", cause)
		})
	}
}

func TestSilenceWithoutWaiterFencesNobody(t *testing.T) {
	f := newFixture(t, testcluster.Options{}, func(config *Config) { config.RecallTimeout, config.LeaseTime = shortTimeout, 2*time.Second })
	file, holder := f.createFile("file"), f.addHost("holder")
	apply(f, metadata.OpenFile{Client: holder.Client, File: file, Access: metadata.ShareBoth})
	writeDirect := holder.register(holder.getWriteLayout(file, firstBlock))
	testcluster.WaitUntil(t, "the lease has ended", func() bool { return f.GetSilenceTime(holder.Client) > 3*time.Second })
	f.check(writeDirect(1))

	if !f.ExpireLapsedHolders(file, metadata.OpenFile{Deny: metadata.ShareWrite}.ConflictsWith) {
		t.Fatal("ExpireLapsedHolders spared a holder whose lease has ended")
	}
	f.waitUntil("the fence is confirmed", func(state *metadata.State) bool { return len(state.ListFences()) == 0 })
	f.requireStatus(writeDirect(2), scsi.StatusReservationConflict)
}

func TestIdleClientExpires(t *testing.T) {
	f := newDefaultFixture(t)
	f.addHost("idle")
	f.endTerm()
	config := f.config
	config.LeaseTime, config.IdleFenceTimeout = shortTimeout, shortTimeout
	f.beginTerm(config, f.Clone())
	f.waitUntil("the client is fenced and removed", func(state *metadata.State) bool { return len(state.ListClients())+len(state.ListFences()) == 0 })
}

func TestIdleStockClientIsFencedButKeepsItsLocks(t *testing.T) {
	f := newDefaultFixture(t)
	stock, file, unlinked := f.addStockHost("stock"), f.createFile("file"), f.createFile("unlinked")
	open := apply(f, metadata.OpenFile{Client: stock.Client, File: file, Access: metadata.ShareBoth})
	lock := apply(f, metadata.LockRange{Client: stock.Client, File: file, StateID: open.StateID, Range: firstBlock})
	apply(f, metadata.OpenFile{Client: stock.Client, File: unlinked, Access: metadata.ShareBoth})
	apply(f, metadata.Remove{Directory: metadata.RootID, Name: "unlinked"})
	writeDirect := stock.register(stock.getWriteLayout(file, firstBlock))
	f.endTerm()
	config := f.config
	config.LeaseTime, config.IdleFenceTimeout = shortTimeout, shortTimeout
	f.beginTerm(config, f.Clone())
	f.waitUntil("the client is fenced and the unlinked file deleted", func(state *metadata.State) bool {
		return len(state.ListKeyHolders())+len(state.ListFences())+len(state.ListOpens(unlinked)) == 0
	})
	f.requireStatus(writeDirect(1), scsi.StatusReservationConflict)
	apply(f, metadata.UnlockRange{Client: stock.Client, File: file, StateID: lock, Range: firstBlock})
}

func TestStockWriteCannotLandAfterReturn(t *testing.T) {
	for name, answer := range map[string]error{"LAYOUTRETURN": nil, "NOMATCHING_LAYOUT": ErrNoMatchingLayout} {
		t.Run(name, func(t *testing.T) {
			f := newDefaultFixture(t)
			f.recallError = answer
			file, stock := f.createFile("file"), f.addStockHost("stock")
			writeDirect := stock.register(stock.getWriteLayout(file, firstBlock))
			f.check(writeDirect(1))
			f.failOver()
			f.requireContents(file, 0, newBlock(1))
			f.check(writeDirect(2)) // The new leader has admitted the same blocks.

			var queuedWrite <-chan error
			release := f.holdQueue(func() { queuedWrite = startAsync(func() error { return writeDirect(3) }) })
			result := f.addHost("native").startLayoutRequest(file, firstBlock)
			if answer == nil {
				stock.answerRecall()
			}
			f.check(<-result)
			release()
			if <-queuedWrite == nil || writeDirect(4) == nil {
				t.Fatal("the unit accepted a write outside the stock client's layout")
			}
			f.requireContents(file, 0, newBlock(2))
		})
	}
}
