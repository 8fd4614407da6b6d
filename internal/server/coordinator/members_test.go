package coordinator

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// QueryUsage makes the fixture's clients as unable to answer as stock clients.
func (f *fixture) QueryUsage(context.Context, base.ClientID, base.FileID, string) (Usage, error) {
	return 0, errCannotAnswer
}

// answeringRecaller is a client that renews its lease whenever it is asked.
type answeringRecaller struct {
	Recaller
	coordinator atomic.Pointer[Coordinator]
	usage       Usage
	err         error
}

func (r *answeringRecaller) QueryUsage(_ context.Context, client base.ClientID, _ base.FileID, _ string) (Usage, error) {
	r.coordinator.Load().RenewLease(client)
	return r.usage, r.err
}

func (h *host) openGuest(image base.FileID) metadata.Attachment {
	h.t.Helper()
	attachment, err := h.OpenAttachment(h.t.Context(), metadata.OpenAttachment{Client: h.Client, File: image, Owner: "guest", Intent: metadata.Intent{IsGuest: true}})
	h.check(err)
	return attachment
}

func TestHostThatRenewsItsLeaseIsNotFencedByAnOpen(t *testing.T) {
	for name, test := range map[string]struct {
		usage    Usage
		err      error
		expected metadata.Role
	}{
		"live":                 {usage: UsageLive, expected: metadata.RoleReadOnly},
		"no answer":            {err: errors.New("no back channel"), expected: metadata.RoleReadOnly},
		"ended, never closing": {usage: UsageEnding, expected: metadata.RoleHolder},
	} {
		t.Run(name, func(t *testing.T) {
			recaller := &answeringRecaller{usage: test.usage, err: test.err}
			f := newFixture(t, testcluster.Options{}, func(config *Config) {
				recaller.Recaller, config.Recaller, config.LeaseTime = config.Recaller, recaller, shortTimeout
			})
			recaller.coordinator.Store(f.Coordinator)
			image, holder := f.createImage(), f.addHost("holder")
			holder.openGuest(image)
			if role := f.addHost("second").openGuest(image).Role; role != test.expected {
				t.Errorf("the second guest is %v, expected %v", role, test.expected)
			}
			if _, isLive := f.Clone().FindKeyHolder(holder.key); !isLive {
				t.Error("the holder's host was fenced")
			}
		})
	}
}

func TestOpenFencesASilentMemberThatHasNoLayout(t *testing.T) {
	f := newFixture(t, testcluster.Options{}, func(config *Config) { config.RecallTimeout = shortTimeout })
	image, holder := f.createImage(), f.addHost("holder")
	holder.openGuest(image)
	if role := f.addHost("successor").openGuest(image).Role; role != metadata.RoleHolder {
		t.Errorf("the successor is %v, expected the holder", role)
	}
	if _, isLive := f.Clone().FindKeyHolder(holder.key); isLive {
		t.Error("the silent host still has its key")
	}
}

func TestToolOpensOnlyOnceTheSilentHolderCannotWrite(t *testing.T) {
	f := newFixture(t, testcluster.Options{}, func(config *Config) { config.RecallTimeout = shortTimeout })
	image, holder, tool := f.createImage(), f.addHost("holder"), f.addHost("tool")
	holder.Attachment = holder.openGuest(image).ID
	writeDirect := holder.register(holder.getWriteLayout(image, firstBlock))
	node := f.getPrimaryNode(image)
	f.check(node.Pause()) // It cannot confirm the fence.

	var attachment metadata.Attachment
	opened := startAsync(func() (err error) {
		attachment, err = f.OpenAttachment(t.Context(), metadata.OpenAttachment{Client: tool.Client, File: image, Owner: "tool"})
		return err
	})
	f.waitForReason(image, "conflicting layouts")
	f.check(node.Resume())
	f.check(<-opened)
	if attachment.Role != metadata.RoleCandidate {
		t.Errorf("the tool is %v, expected a candidate", attachment.Role)
	}
	f.requireStatus(writeDirect(1), scsi.StatusReservationConflict)
}

func (f *fixture) QueryHandoff(context.Context, base.ClientID, base.FileID, string, HandoffStage) (HandoffAnswer, error) {
	return 0, errCannotAnswer
}

func (f *fixture) QueryFingerprint(context.Context, base.ClientID, base.FileID, string) (HandoffAnswer, uint64, error) {
	return 0, 0, errCannotAnswer
}

func (f *fixture) QueryActivity(context.Context, base.ClientID, base.FileID, string) (base.Activity, error) {
	return base.Activity{}, errCannotAnswer
}

func (f *fixture) ReportChange(context.Context, base.ClientID, base.FileID, string) error {
	return errCannotAnswer
}
