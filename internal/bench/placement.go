package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/bench/host"
	"github.com/fencefs/fencefs/internal/bench/load"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/history"
)

// placement is the schedule's view of who owns which image. Events overlap, so a
// task claims the images that it moves and reserves the hosts that it disables.
// Its fields, and those of its images and hosts, are guarded by changed.L.
type placement struct {
	changed *sync.Cond
	random  *rand.Rand
	images  []*image
	hosts   []hostState

	handoffLatency, takeoverLatency, uninvolvedTakeoverLatency load.Histogram
	refusedMigrationCount                                      uint64
	forcedTakeovers                                            []history.Takeover
	relocations                                                []history.Relocation
}

type hostState struct {
	restartCount int
	// healed is non-nil while an event has reserved the host, and is closed when that ends.
	healed chan struct{}
	// isDisabled means that the host has been unable to return a layout since disableTime.
	isDisabled  bool
	disableTime time.Time
	// isInvolved means that an event disabled the host or moved images to it.
	isInvolved bool
}

type image struct {
	isClaimed bool
	owner     host.Attachment
	// retiringCount counts the superseded attachments that are still open.
	retiringCount int
	// isInvolved means that an event recreated the image or hit its first home unit.
	isInvolved bool

	// The remaining fields belong to the task that has claimed the image.
	host.Image
	lastEpoch history.Epoch
	// predecessors are the earlier owners whose successor has not yet saved a write.
	predecessors []host.Attachment
	snapshots    []snapshot
}

func newPlacement(w *workload.Workload) *placement {
	p := &placement{changed: sync.NewCond(new(sync.Mutex)), random: w.NewRandom("placement"), hosts: make([]hostState, w.HostCount)}
	for index := range w.ImageCount {
		p.images = append(p.images, &image{Image: newImageIdentity(index)})
	}
	return p
}

// newImageIdentity is not seeded, so that data left by an earlier run is never taken for this run's.
func newImageIdentity(index int) host.Image {
	id := history.ImageID(rand.Uint64()<<20 | uint64(index))
	return host.Image{Index: index, ID: id, Name: fmt.Sprint("bench-", id)}
}

// update runs change under the lock.
func (p *placement) update(change func()) {
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	change()
	p.changed.Broadcast()
}

// waitUntil runs attempt under the lock, after each update, until it returns true.
func (p *placement) waitUntil(ctx context.Context, attempt func() bool) error {
	defer context.AfterFunc(ctx, func() { p.update(func() {}) })()
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	for ctx.Err() == nil && !attempt() {
		p.changed.Wait()
	}
	return context.Cause(ctx)
}

func (p *placement) getHost(index int) (state hostState) {
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	return p.hosts[index]
}

// The following three methods need the lock.

func (p *placement) isReserved(hostIndex int) bool { return p.hosts[hostIndex].healed != nil }

// isOrphan reports whether the process that owned candidate has been replaced.
func (p *placement) isOrphan(candidate *image) bool {
	return candidate.owner.RestartCount != p.hosts[candidate.owner.HostIndex].restartCount
}

func (p *placement) hasHealthyOwner(candidate *image) bool {
	return !p.isReserved(candidate.owner.HostIndex) && !p.isOrphan(candidate)
}

// claimImages claims up to count random unclaimed images for which isEligible holds under the lock.
func (p *placement) claimImages(count int, isEligible func(*image) bool) (claimed []*image) {
	p.update(func() {
		claimed = drawSample(p.random, count, slices.DeleteFunc(slices.Clone(p.images), func(candidate *image) bool {
			return candidate.isClaimed || !isEligible(candidate)
		}))
		for _, chosen := range claimed {
			chosen.isClaimed = true
		}
	})
	return claimed
}

func (p *placement) releaseImage(claimed *image) { p.update(func() { claimed.isClaimed = false }) }

// chooseHosts returns between 1 and count random hosts that are not reserved, once there is one.
func (p *placement) chooseHosts(ctx context.Context, count int) (chosen []int, err error) {
	err = p.waitUntil(ctx, func() bool {
		for index := range p.hosts {
			if !p.isReserved(index) {
				chosen = append(chosen, index)
			}
		}
		chosen = drawSample(p.random, count, chosen)
		return len(chosen) > 0
	})
	return chosen, err
}

// reserveHosts waits until victims are free and at least spareCount other hosts are too.
func (p *placement) reserveHosts(ctx context.Context, victims []int, spareCount int) error {
	return p.waitUntil(ctx, func() bool {
		freeCount := 0
		for index := range p.hosts {
			if !p.isReserved(index) {
				freeCount++
			}
		}
		if slices.ContainsFunc(victims, p.isReserved) || freeCount < len(victims)+spareCount {
			return false
		}
		for _, victim := range victims {
			p.hosts[victim].healed = make(chan struct{})
		}
		return true
	})
}

func (p *placement) releaseHost(index int) {
	p.update(func() {
		close(p.hosts[index].healed)
		p.hosts[index].healed = nil
	})
}

func (p *placement) markInvolved(hostIndexes []int) {
	p.update(func() {
		for _, index := range hostIndexes {
			p.hosts[index].isInvolved = true
		}
	})
}

// drawSample reorders candidates and returns up to count of them.
func drawSample[T any](random *rand.Rand, count int, candidates []T) []T {
	count = min(count, len(candidates))
	for index := range count {
		other := index + random.IntN(len(candidates)-index)
		candidates[index], candidates[other] = candidates[other], candidates[index]
	}
	return candidates[:count]
}
