package coordinator

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// replayingRecaller is a live client whose sync is pending for pendingCount queries.
type replayingRecaller struct {
	answeringRecaller
	pendingCount atomic.Int64
}

func (r *replayingRecaller) QueryHandoff(_ context.Context, client base.ClientID, _ base.FileID, _ string, _ HandoffStage) (HandoffAnswer, error) {
	r.coordinator.Load().RenewLease(client)
	if r.pendingCount.Add(-1) >= 0 {
		return HandoffPending, nil
	}
	return HandoffReady, nil
}

func TestDisplacementWaitsForTheReplayOfALiveHolder(t *testing.T) {
	const endlessCount = 1 << 40
	for name, displace := range map[string]func(*host, base.FileID) error{
		"destination": func(h *host, image base.FileID) error {
			_, err := h.OpenAttachment(h.t.Context(), metadata.OpenAttachment{Client: h.Client, File: image, Owner: "guest", Intent: metadata.Intent{IsGuest: true, IsIncoming: true}})
			return err
		},
		"move": func(h *host, image base.FileID) error {
			_, err := ProposeExclusive(h.t.Context(), h.Coordinator, "move", image, metadata.MoveImage{File: image, Host: "other"})
			return err
		},
	} {
		for _, pendingCount := range []int64{3, endlessCount} {
			t.Run(fmt.Sprint(name, "/", pendingCount), func(t *testing.T) {
				recaller := &replayingRecaller{answeringRecaller: answeringRecaller{usage: UsageLive}}
				recaller.pendingCount.Store(pendingCount)
				f := newFixture(t, testcluster.Options{}, func(config *Config) {
					recaller.Recaller, config.Recaller = config.Recaller, recaller
					if pendingCount == endlessCount { // Only this wait ends by its timeout.
						config.LeaseTime = 2 * time.Second
					}
				})
				recaller.coordinator.Store(f.Coordinator)
				image, holder, other := f.createImage(), f.addHost("holder"), f.addHost("other")
				holder.Attachment = holder.openGuest(image).ID
				holder.getWriteLayout(image, firstBlock)
				f.check(f.FenceKey(holder.key, "test"))
				f.RenewLease(holder.Client)
				f.check(displace(other, image))
				if remainingCount := recaller.pendingCount.Load(); remainingCount >= 0 && pendingCount != endlessCount || remainingCount == pendingCount {
					t.Errorf("%d of %d pending answers were not awaited", remainingCount, pendingCount)
				}
				if attachment := f.GetOwnership(image).Attachments[0]; attachment.WasFenced != (pendingCount == endlessCount) {
					t.Errorf("the holder's WasFenced is %t after %d pending answers", attachment.WasFenced, pendingCount)
				}
			})
		}
	}
}

func TestPauseOfTheLeaderDoesNotCountAgainstARecall(t *testing.T) {
	const leaseTime = time.Second
	f := newFixture(t, testcluster.Options{}, func(config *Config) { config.LeaseTime, config.RecallTimeout = leaseTime, time.Hour })
	image, holder := f.createImage(), f.addHost("holder")
	holder.Attachment = holder.openGuest(image).ID
	holder.getWriteLayout(image, firstBlock)
	ctx, cancel := context.WithCancel(t.Context())
	moved := startAsync(func() error {
		_, err := ProposeExclusive(ctx, f.Coordinator, "revocation", image, metadata.MoveImage{File: image})
		return err
	})
	f.waitForReason(image, "conflicting layouts")
	f.clock.mutex.Lock() // The clock stands still, as in a pause.
	f.clock.elapsed -= time.Hour
	f.clock.mutex.Unlock()
	time.Sleep(2 * leaseTime)
	if _, isLive := f.Clone().FindKeyHolder(holder.key); !isLive {
		t.Error("the holder's host was fenced")
	}
	cancel()
	f.requireError(<-moved, context.Canceled)
}
