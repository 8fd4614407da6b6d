package agent

import (
	"slices"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/fencefs/fencefs/internal/block"
)

func TestStagingKeepsEachDevicesAllowanceAndReturnsWhatItBorrows(t *testing.T) {
	const requestSize = 4 << 20
	request := &block.Request{Length: requestSize, Buffers: make([][]byte, requestSize/4096)}
	pool := semaphore.NewWeighted(maxStagedSize)
	accounts := []*stagingAccount{{sharedPool: pool}, {sharedPool: pool}, {sharedPool: pool}}
	for round := range 2 {
		var stagedSizes []int
		var releases []func()
		for _, account := range accounts {
			size := 0
			for {
				buffer := account.acquireBuffer(request)
				if buffer.data == nil {
					break
				}
				size, releases = size+requestSize, append(releases, func() { account.releaseBuffer(buffer) })
			}
			stagedSizes = append(stagedSizes, size)
		}
		if expected := []int{maxStagedSize, 2 * stagingAllowance, stagingAllowance}; !slices.Equal(stagedSizes, expected) {
			t.Errorf("round %d: the devices staged %v bytes, expected %v", round, stagedSizes, expected)
		}
		for _, release := range releases {
			release()
		}
	}
}
