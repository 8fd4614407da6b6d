package faults

import (
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// A destination's open recalls the source's layout. 'bench' expects a fence only if the source has taken another.
func TestSourceThatFallsSilentInAHandoffIsFencedIfItHoldsALayout(t *testing.T) {
	t.Parallel()
	for name, holdsLayout := range map[string]bool{"idle source": false, "writing source": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, "", 1, testcluster.Timeout)
			source := s.openOnAgent(testImage)
			destination := s.openDestination(testImage)
			if holdsLayout {
				s.waitFor(source.startSave(firstBlock))
			}
			resumeSource := s.injectFault(workload.PauseHost, s.Agents[0])
			details := testcluster.CallAdmin(s.Cluster, admin.GetImage, admin.NameRequest{Name: testImage.String()})
			require.Equal(t, len(details.Layouts) > 0, holdsLayout)

			s.journal.Depose(source.Handle())
			s.waitFor(destination.startSave(nextBlocks))
			s.journal.Supersede(source.Handle(), nextBlocks)
			s.takeovers = []history.Takeover{{Image: testImage, OldEpoch: source.epoch, NewEpoch: destination.epoch}}
			require.Equal(t, s.checkPromises().OrderedTakeoverCount == 1, holdsLayout)

			s.takeovers = nil
			resumeSource()
			s.waitFor(source.startSave(firstBlock, nextBlocks))
			s.waitFor(destination.startRead(firstBlock)) // A recorder is not safe for concurrent use.
			s.waitFor(destination.startRead(nextBlocks))
			s.requirePromisesKept()
		})
	}
}
