package coordinator

import (
	"context"
	"errors"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// confirmingRecaller is a source that confirms every stop.
type confirmingRecaller struct {
	Recaller
	getFingerprint func() uint64
}

func (r *confirmingRecaller) QueryFingerprint(context.Context, base.ClientID, base.FileID, string) (HandoffAnswer, uint64, error) {
	return HandoffReady, r.getFingerprint(), nil
}

func TestRestartedSourceNeedsAFingerprint(t *testing.T) {
	for name, test := range map[string]struct {
		fingerprint uint64
		// resumeQueryCount is the number of the query during which the source resumes its attachment.
		resumeQueryCount int
		isEarlyCheck     bool
		expected         error
	}{
		"old agent resumes during its answer": {0, 1, false, metadata.ErrNoHandoff},
		"old agent never resumes":             {0, -1, false, metadata.ErrNoHandoff},
		"old agent during the transfer":       {0, 0, true, metadata.ErrNoHandoff},
		"upgraded agent":                      {7, 0, false, nil},
		"upgraded agent during the transfer":  {7, 0, true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			recaller := new(confirmingRecaller)
			f := newFixture(t, testcluster.Options{}, func(config *Config) { recaller.Recaller, config.Recaller = config.Recaller, recaller })
			image, identity := f.createImage(), metadata.ClientIdentity{Host: "source"}
			holder := f.addClient(identity).openGuest(image)
			destination := apply(f, metadata.OpenAttachment{
				Client: f.addHost("destination").Client, File: image, Owner: "guest",
				Intent: metadata.Intent{IsGuest: true, IsIncoming: true}, Answers: metadata.Answers{Live: []base.AttachmentID{holder.ID}},
			})
			identity.Verifier[0]++
			restarted, queryCount := f.addClient(identity), 0
			recaller.getFingerprint = func() uint64 {
				if queryCount == test.resumeQueryCount {
					restarted.openGuest(image)
				}
				queryCount++
				return test.fingerprint
			}
			recaller.getFingerprint()
			var err error
			if test.isEarlyCheck {
				err = f.CheckSource(t.Context(), image, destination.ID)
			} else {
				_, err = f.GetFingerprint(t.Context(), image, destination.ID)
			}
			if !errors.Is(err, test.expected) {
				t.Errorf("got error %v, expected %v", err, test.expected)
			}
		})
	}
}
