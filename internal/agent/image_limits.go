package agent

import (
	"context"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	// limitPollInterval makes up for a lost report of a change.
	limitPollInterval  = time.Minute
	limitRetryInterval = time.Second
)

// handleImageChange implements client.Config.OnFileChange.
func (t *attachmentTable) handleImageChange(imageID uint64) {
	for _, a := range t.listAttachments() {
		if a.imageID == imageID {
			sendSignal(a.limitRequests)
			sendSignal(a.sizeRequests)
			if a.file.Load() != nil { // Otherwise t.cluster may be unset.
				go a.killRevokedDestination()
			}
		}
	}
}

// followLimits applies the limits of the image to the throttle of a. Once ctx ends, nothing waits for that.
func (a *attachment) followLimits(ctx context.Context) {
	defer a.throttle.SetLimits(base.Limits{})
	for ctx.Err() == nil {
		interval := limitRetryInterval
		if file := a.file.Load(); file != nil {
			if properties, err := file.FetchDiskProperties(ctx); err == nil {
				a.throttle.SetLimits(properties.Limits)
				interval = limitPollInterval
			}
		}
		select {
		case <-ctx.Done():
		case <-a.limitRequests:
		case <-time.After(interval):
		}
	}
}
