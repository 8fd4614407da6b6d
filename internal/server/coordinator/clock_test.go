package coordinator

import (
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestPauseOfTheLeaderIsNoSilenceOfAClient(t *testing.T) {
	f := newDefaultFixture(t)
	client := f.addHost("host0").Client
	f.RenewLease(client)
	f.clock.mutex.Lock()
	f.clock.tickTime = f.clock.tickTime.Add(-time.Hour)
	f.clock.mutex.Unlock()
	if silenceTime := f.GetSilenceTime(client); silenceTime > time.Minute {
		t.Errorf("the client has been silent for %v", silenceTime)
	}
}

func TestRestartOfThePredecessorIsNoSilence(t *testing.T) {
	f := newDefaultFixture(t)
	predecessor, err := f.GetClient(f.addHost("host0").Client)
	f.check(err)
	f.addClient(metadata.ClientIdentity{Host: "host0", Verifier: metadata.Verifier{1}})
	f.requireError(f.WaitForSilentPredecessor(predecessor, time.Second), ErrDelay)
}

func TestEndedMemberIsNotReleasedWhileItsUnitIsDown(t *testing.T) {
	recaller := &answeringRecaller{usage: UsageEnding}
	f := newFixture(t, testcluster.Options{}, func(config *Config) {
		recaller.Recaller, config.Recaller, config.MaxWait = config.Recaller, recaller, 2*time.Second
	})
	recaller.coordinator.Store(f.Coordinator)
	image := f.createImage()
	holder := f.addHost("holder").openGuest(image)
	f.getPrimaryNode(image).Kill()
	_, err := f.AskMembers(t.Context(), image)
	f.requireError(err, ErrDelay)
	if role := f.GetOwnership(image).GetRole(holder.ID); role != metadata.RoleHolder {
		t.Errorf("the member is %v, expected the holder", role)
	}
}
