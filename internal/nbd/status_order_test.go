package nbd

import (
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/require"
)

func TestBlockStatusFollowsTheSubmissionOfEarlierRequests(t *testing.T) {
	s := startKeptServer(t, structuredOption, contextOption)
	s.stopServer()
	submittedCounts := make(chan int, 1)
	s.held, s.onListing = make(chan *block.Request, 1), func() { submittedCounts <- len(s.held) }
	s.resumeServer()
	// The server takes longer to parse these, which it answers itself, than to start a goroutine.
	emptyTrims := slices.Repeat(encodeTestRequest(CommandTrim, 0, 0, 0), 200)
	s.sendBytes(slices.Concat(encodeTestRequest(CommandRead, 0, 0, 512), encodeTestRequest(commandBlockStatus, 0, 0, 8192), emptyTrims))
	require.Equal(t, <-submittedCounts, 1)
	(<-s.held).Completer.Complete(0)
}
