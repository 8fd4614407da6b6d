package session

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// runOnPath completes the commands as a unit would that transfers bytesPerSecond in one queue, after which a response takes roundTrip.
// It returns the fraction of that rate which the file got, and the mean number of its bytes that a neighbor would have found queued.
func (p *pacerTest) runOnPath(bytesPerSecond float64, roundTrip time.Duration) (utilization, queuedSize float64) {
	startTime := time.Now()
	idleTime, completionTimes, transferredSize := startTime, []time.Time{}, 0.0
	for len(p.inFlight) > 0 {
		for _, command := range p.inFlight[len(completionTimes):] {
			size := float64(len(command.Output) + len(command.Input))
			waitTime, transferTime := max(0, time.Until(idleTime)), time.Duration(size/bytesPerSecond*float64(time.Second))
			idleTime = time.Now().Add(waitTime + transferTime)
			completionTimes = append(completionTimes, idleTime.Add(roundTrip))
			transferredSize, queuedSize = transferredSize+size, queuedSize+size*waitTime.Seconds()
		}
		time.Sleep(time.Until(completionTimes[0]))
		completionTimes = completionTimes[1:]
		p.completeCommand(0, nil)
	}
	seconds := time.Since(startTime).Seconds()
	return transferredSize / seconds / bytesPerSecond, queuedSize / seconds
}

func TestWindowUsesTheFreeBandwidthAndKeepsTheQueueShort(t *testing.T) {
	for _, letter := range []string{"W", "R"} {
		for _, path := range []struct {
			mebibytesPerSecond float64
			roundTrip          time.Duration
		}{{200, time.Millisecond}, {200, 5 * time.Millisecond}, {800, 200 * time.Microsecond}, {800, time.Millisecond}, {2000, time.Millisecond}} {
			t.Run(fmt.Sprint(letter, path), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					p := newPacerTest(true)
					p.submitCommands(strings.Repeat(letter, 4000) + "f")
					utilization, queuedSize := p.runOnPath(path.mebibytesPerSecond*(1<<20), path.roundTrip)
					if utilization < 0.6 || queuedSize > 1.25*pacedTransferSize {
						t.Errorf("utilization %.2f with %.0f queued bytes, expected at least 0.6 with about %d", utilization, queuedSize, pacedTransferSize)
					}
				})
			})
		}
	}
}

func TestWindowShrinksWithTheFreeBandwidth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacerTest(true)
		p.submitCommands(strings.Repeat("R", 2000))
		p.runOnPath(2000<<20, time.Millisecond)
		p.submitCommands(strings.Repeat("R", 2000))
		if _, queuedSize := p.runOnPath(200<<20, time.Millisecond); queuedSize > 1.25*pacedTransferSize {
			t.Errorf("%.0f bytes were queued, expected about %d", queuedSize, pacedTransferSize)
		}
	})
}

// A file must save its retained writes before a recall ends in a fence.
func TestSlowFlushesWidenTheWindowAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacerTest(true)
		p.submitCommands(strings.Repeat("W", 16<<20/pacedTransferSize) + "f")
		if roundTrips := strings.Fields(p.runRoundTrips(200*time.Millisecond, nil)); len(roundTrips) > 3 {
			t.Errorf("16 MiB took %d round trips, expected the probe, one sample and one window", len(roundTrips))
		}
	})
}
