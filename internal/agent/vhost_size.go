package agent

import (
	"context"
	"time"
)

// QEMU tells its guest of a resize only while the rings run, and only if the size differs from the one that it has read.
// So the servers keep the size that the guest's QEMU has read last. A QEMU that continues the guest reads that one first.

// observeSize implements vhostuser.Options.ObserveSize.
func (b *vhostBackend) observeSize(size int64) {
	b.guestSize.Store(size)
	sendSignal(b.guestSizeRequests)
}

// recordGuestSizes runs until ctx ends. While the record lags, the next QEMU only starts with an earlier size.
func (b *vhostBackend) recordGuestSizes(ctx context.Context) {
	if !b.hasAttachment || !b.peer.isSystemQEMU {
		return
	}
	retryTicker := time.NewTicker(sizePollInterval)
	defer retryTicker.Stop()
	var recordedSize int64
	for {
		select {
		case <-ctx.Done():
			return
		case <-b.guestSizeRequests:
			recordedSize = 0 // The take of a resumed source has cleared the record.
		case <-retryTicker.C:
		}
		if size := b.guestSize.Load(); size != recordedSize && !b.file.IsDestination() && b.file.RecordGuestSize(ctx, size) == nil {
			recordedSize = size
		}
	}
}
