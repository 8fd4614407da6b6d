package agent

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/fencefs/fencefs/internal/block"
)

// A request in several buffers becomes one client request through a staging buffer. Without one it takes a command for each buffer.
const (
	// Above maxStagedBufferSize on average, the copy costs more than those commands.
	maxStagedBufferSize = 32 << 10
	// A device can always stage stagingAllowance. It takes more, up to maxStagedSize, from the agent's sharedStagingSize.
	stagingAllowance  = 8 << 20
	maxStagedSize     = 64 << 20
	sharedStagingSize = 256 << 20
	// From minBackgroundCopySize on, a staged read is copied on another goroutine than the one that receives from its unit.
	minBackgroundCopySize = 128 << 10
)

// stagingAccount is one device's use of staging memory. Concurrent requests may exceed its limits by one each.
type stagingAccount struct {
	sharedPool            *semaphore.Weighted
	ownSize, borrowedSize atomic.Int64
}

// stagingBuffer is unused if data is nil.
type stagingBuffer struct {
	data       *[]byte
	isBorrowed bool
}

// acquireBuffer returns an unused buffer if request should not be staged, or the memory is exhausted.
func (a *stagingAccount) acquireBuffer(request *block.Request) (buffer stagingBuffer) {
	switch length := request.Length; {
	case length > maxStagedBufferSize*int64(len(request.Buffers)):
		return buffer
	case a.ownSize.Load()+length <= stagingAllowance:
		a.ownSize.Add(length)
	case a.borrowedSize.Load()+length <= maxStagedSize-stagingAllowance && a.sharedPool.TryAcquire(length):
		a.borrowedSize.Add(length)
		buffer.isBorrowed = true
	default:
		return buffer
	}
	buffer.data = block.AcquireBuffer(int(request.Length))
	return buffer
}

func (a *stagingAccount) releaseBuffer(buffer stagingBuffer) {
	length := int64(len(*buffer.data))
	block.ReleaseBuffer(buffer.data)
	if buffer.isBorrowed {
		a.borrowedSize.Add(-length)
		a.sharedPool.Release(length)
	} else {
		a.ownSize.Add(-length)
	}
}
