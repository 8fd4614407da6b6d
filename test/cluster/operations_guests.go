package cluster

import (
	"errors"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/history"
)

// claimRunningImage returns nil unless it has claimed an image whose holder runs.
func (t *Task) claimRunningImage() *Image {
	if image := t.ClaimImage(); image != nil && !image.Holder.HasEnded() {
		return image
	}
	return nil
}

// openDestination begins the migration of a random guest. It returns nil if it has not.
func (t *Task) openDestination() *Guest {
	image := t.claimRunningImage()
	if image == nil {
		return nil
	}
	destination, err := image.OpenGuest(t.chooseOtherHost(t.Random, image.Holder.Host), client.OpenOptions{Guest: true, Incoming: true})
	if !errors.Is(err, errInterrupted) {
		t.RequireSuccess(err)
	}
	t.Sleep(DrawDuration(t.Random, 2*time.Second))
	return destination
}

// migrateGuest does not stop the source, so only the product keeps that from writing after its destination.
func migrateGuest(t *Task) {
	destination := t.openDestination()
	if destination == nil {
		return
	}
	source := destination.Image.Holder
	if span, isSaved := destination.Image.Supersede(destination); isSaved {
		go source.probeAfterTakeover(span)
		destination.ReadAll()
		destination.StartLoad()
	} else {
		destination.Stop()
	}
}

// cancelMigration must cost the source no error.
func cancelMigration(t *Task) {
	if destination := t.openDestination(); destination != nil {
		destination.Stop()
	}
}

// probeAfterTakeover reads the granule that a successor has saved, and tries to overwrite it.
func (g *Guest) probeAfterTakeover(span history.Span) {
	g.Execute(Request{client.OperationRead, span})
	g.Save(span)
}

func rebootGuest(t *Task) {
	if image := t.ClaimImage(); image != nil {
		image.BootGuest(Choose(t.Random, t.Hosts...))
	}
}

func readBesideGuest(t *Task) {
	if image := t.ClaimImage(); image != nil {
		image.ReadBesideHolder(Choose(t.Random, t.Hosts...))
	}
}

// takeOverFromSilentHost boots a guest elsewhere while its old copy runs on a host that the servers do not hear.
func takeOverFromSilentHost(t *Task) {
	image := t.claimRunningImage()
	if image == nil || t.ClaimNode(image.Holder.Host.Node) == nil {
		return
	}
	old := image.Holder
	// A guest that is idle has no request that waits for the servers, and so it can send one right after the takeover.
	resumeLoad := func() {}
	if t.Random.IntN(2) == 0 {
		old.ReadAll()
		old.isIdle, resumeLoad = true, func() { old.isIdle = false }
	}
	defer resumeLoad()
	done := t.silenceHost(old.Host)
	image.replaceRunningGuest(t.chooseOtherHost(t.Random, old.Host))
	<-done
}

// takeOverDuringLogin boots a guest on a host whose logins are delayed until another host has taken the image.
func takeOverDuringLogin(t *Task) {
	image, host := t.ClaimImage(), Choose(t.Random, t.Hosts...)
	if image == nil || t.ClaimNode(host.Node) == nil {
		return
	}
	image.StopGuests()
	host.Kill() // Its next process has no login.
	host.Start()
	releaseLogins := t.CutLinks([]*Node{host.Node}, t.ListReplicas())
	old, err := image.TakeOver(host)
	if err != nil {
		releaseLogins()
		return
	}
	go old.Save(image.GetSpan(0, granulesPerRegion))
	t.Sleep(DrawDuration(t.Random, 500*time.Millisecond))
	done := t.healInTurn(releaseLogins, t.Partition([]*Node{host.Node}, t.Servers))
	image.replaceRunningGuest(t.chooseOtherHost(t.Random, host))
	<-done
}

// silenceHost cuts host off from the servers for a while, possibly with its writes or their preempt delayed.
// The result is closed when that has ended.
func (t *Task) silenceHost(host *Host) <-chan struct{} {
	node, releaseWrites := []*Node{host.Node}, func() {}
	switch t.Random.IntN(4) {
	case 0:
		if replica := t.ClaimNode(t.ListReplicas()...); replica != nil {
			releaseWrites = replica.HoldQueue()
		}
	case 1:
		releaseWrites = t.CutLinks(node, t.ListReplicas())
	case 2:
		releaseWrites = t.DelayLinks(t.Servers, t.ListReplicas(), 300*time.Millisecond)
	}
	t.Sleep(DrawDuration(t.Random, time.Second))
	var heal func()
	if t.Random.IntN(3) == 0 {
		heal = host.Pause()
	} else {
		heal = t.Partition(node, t.Servers)
	}
	return t.healInTurn(releaseWrites, heal)
}

// healInTurn calls each function after a random delay. The result is closed after the second.
func (t *Task) healInTurn(healFirst, healSecond func()) <-chan struct{} {
	done := make(chan struct{})
	firstDelay, secondDelay := DrawDuration(t.Random, 6*time.Second), DrawDuration(t.Random, 6*time.Second)
	go func() {
		defer close(done)
		t.Sleep(firstDelay)
		healFirst()
		t.Sleep(secondDelay)
		healSecond()
	}()
	return done
}

// replaceRunningGuest tries to boot a guest on host without stopping the holder.
func (image *Image) replaceRunningGuest(host *Host) {
	old := image.Holder
	if successor, err := image.TakeOver(host); err == nil {
		successor.ReadAll()
		if span, isSaved := image.Supersede(successor); isSaved {
			go old.probeAfterTakeover(span)
		}
		successor.StartLoad()
	}
}
