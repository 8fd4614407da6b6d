package mirror

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
)

// A secondary whose disk hangs sends heartbeats, but reads nothing. No request is sent after the write, so none can time out.
func TestStreamEndsIfTheSecondaryStopsReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own, _ := newPipeTransports(t)
		l := startLink(NewVolume(Options{}), own)
		l.Enqueue(stream.NewWriteMessage(make([]byte, 256<<10), 0))
		select {
		case <-l.ended:
		case <-time.After(replyTimeout + time.Second):
			t.Errorf("the stream is open after %v", replyTimeout)
		}
	})
}
