package coordinator

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// reconnectingRecaller has no back channel for its first report, like a client just after an election.
type reconnectingRecaller struct {
	Recaller
	reportCount atomic.Int64
}

func (r *reconnectingRecaller) ReportChange(context.Context, base.ClientID, base.FileID, string) error {
	if r.reportCount.Add(1) == 1 {
		return ErrNotDelivered
	}
	return nil
}

func TestUndeliveredReportOfAChangeIsRepeated(t *testing.T) {
	recaller := &reconnectingRecaller{}
	f := newFixture(t, testcluster.Options{}, func(config *Config) { recaller.Recaller, config.Recaller = config.Recaller, recaller })
	image := f.createImage()
	apply(f, metadata.OpenFile{Client: f.addHost("holder").Client, File: image, Access: metadata.ShareBoth})
	f.Coordinator.ReportChange(image)
	testcluster.WaitUntil(t, "the report has been delivered", func() bool { return recaller.reportCount.Load() == 2 })
}
