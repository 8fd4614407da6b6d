package coordinator

import (
	"testing"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestStartOfADestinationSharesTheRoundOfTheReturn(t *testing.T) {
	recaller := &answeringRecaller{usage: UsageLive}
	f := newFixture(t, testcluster.Options{}, func(config *Config) { recaller.Recaller, config.Recaller = config.Recaller, recaller })
	recaller.coordinator.Store(f.Coordinator)
	image, source := f.createImage(), f.addHost("source")
	source.Attachment = source.openGuest(image).ID
	intent := metadata.Intent{IsGuest: true, IsIncoming: true}
	destination, err := f.OpenAttachment(t.Context(), metadata.OpenAttachment{Client: f.addHost("destination").Client, File: image, Owner: "guest", Intent: intent})
	f.check(err)
	source.getWriteLayout(image, firstBlock)

	f.log.rounds.Lock() // The recall must need no round.
	start := f.newAccess(Requester{}, accessModify, "handoff", image, firstBlock)
	start.attempt = func() error {
		return f.attemptStart(start, metadata.StartDestination{File: image, Attachment: destination.ID})
	}
	started := startAsync(func() error { return f.runAccess(t.Context(), start) })
	command := source.waitForRecall().NewReturn()
	returned := startAsync(func() error {
		_, err := f.ReturnLayout(t.Context(), metadata.RequestID{}, command)
		return err
	})
	testcluster.WaitUntil(t, "the start is proposed", func() bool { return len(f.holds.List(image)) == 1 && f.log.countQueued() >= 2 })
	f.log.rounds.Unlock()
	f.check(<-returned)
	f.check(<-started)
	if role := f.GetOwnership(image).GetRole(destination.ID); role != metadata.RoleHolder {
		t.Fatalf("the destination has role %v, expected the holder's", role)
	}
}
