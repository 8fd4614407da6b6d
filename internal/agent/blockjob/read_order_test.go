package blockjob

import (
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/fencefs/fencefs/internal/block"
)

type replyCounter int

func (c *replyCounter) Complete(syscall.Errno) { *c++ }

func TestLaterReadsFollowTheReplyToTheFirstChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var order ReadOrder
		var replyCount replyCounter
		sector, start := &block.Request{Length: 512}, &block.Request{Length: chunkSize, Completer: &replyCount}
		later, write := &block.Request{Offset: chunkSize, Length: chunkSize}, newWrite(0, nil)
		admitted, deferred := order.Split([]*block.Request{sector, start, later, write})
		if !slices.Equal(admitted, []*block.Request{sector, start, write}) || !slices.Equal(deferred, []*block.Request{later}) {
			t.Fatalf("admitted %v and deferred %v, expected only the later read to be deferred", admitted, deferred)
		}
		seenCount := make(chan replyCounter)
		go func() {
			order.Wait()
			seenCount <- replyCount
		}()
		synctest.Wait()
		start.Completer.Complete(0)
		if admitted, _ = order.Split(deferred); <-seenCount != 1 || len(admitted) != 1 || start.Completer != &replyCount {
			t.Error("the later read is not admitted exactly after the reply")
		}
	})
}
