package nbd

import (
	"bytes"
	"io"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/fencefs/fencefs/internal/block"
)

const (
	largeReadCharge = memoryDeviceSize + requestOverhead
	readCount       = 10
)

var largeRead = encodeTestRequest(CommandRead, 0, 0, memoryDeviceSize)

// startStalledPeer sends readCount large reads to a device that holds them in held.
func startStalledPeer(t *testing.T, budget *MemoryBudget, held chan *block.Request) *rawPeer {
	device := newMemoryDevice()
	device.held = held
	p := startServerWithBudget(t, device, budget)
	p.exchangeOption(goOption, replyAck)
	p.sendBytes(bytes.Repeat(largeRead, readCount))
	synctest.Wait()
	return p
}

func TestMemoryBudgetBoundsAllConnectionsAndIsReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peerCount, sharedCount, reserveCount = 6, 4, 3
		budget := NewMemoryBudget(sharedCount*largeReadCharge, reserveCount*largeReadCharge)
		held := make(chan *block.Request, peerCount*readCount)
		for range peerCount {
			p := startStalledPeer(t, budget, held)
			go func() { _, _ = io.Copy(io.Discard, p.conn) }()
		}
		if len(held) != sharedCount+reserveCount {
			t.Fatalf("%d reads are pending, expected %d", len(held), sharedCount+reserveCount)
		}
		for range peerCount * readCount {
			(<-held).Completer.Complete(syscall.EIO)
			synctest.Wait()
			if len(held) > sharedCount+reserveCount {
				t.Fatalf("%d reads are pending, the limit is %d", len(held), sharedCount+reserveCount)
			}
		}
		if budget.GetUsedSize() != 0 || budget.GetWaitCount() == 0 {
			t.Errorf("%d bytes are in use after %d waits, expected 0 bytes and some waits", budget.GetUsedSize(), budget.GetWaitCount())
		}
	})
}

func TestStalledConnectionsDoNotStopAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, held := NewMemoryBudget(4*largeReadCharge, 2*largeReadCharge), make(chan *block.Request, 30)
		startStalledPeer(t, budget, held)
		startStalledPeer(t, budget, held)
		p := startServerWithBudget(t, newMemoryDevice(), budget)
		p.exchangeOption(goOption, replyAck)
		p.sendBytes(largeRead, largeRead)
		for range 2 {
			p.expectBytes(encodeSimpleReply(Success), make([]byte, memoryDeviceSize))
		}

		startStalledPeer(t, budget, held) // It exhausts the reserve.
		p.sendBytes(encodeTestRequest(CommandRead, 0, 0, 4096))
		p.expectBytes(encodeSimpleReply(Success), make([]byte, 4096))
	})
}

func TestClosedConnectionReturnsItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewMemoryBudget(2*largeReadCharge, largeReadCharge)
		p := startServerWithBudget(t, newMemoryDevice(), budget)
		p.exchangeOption(goOption, replyAck)
		p.sendBytes(bytes.Repeat(largeRead, 5), encodeTestRequest(CommandWrite, 0, 0, memoryDeviceSize))
		synctest.Wait()
		p.conn.Close()
		t.Log("connection ended:", <-p.result)
		if budget.GetUsedSize() != 0 {
			t.Errorf("%d bytes are in use, expected 0", budget.GetUsedSize())
		}
	})
}
