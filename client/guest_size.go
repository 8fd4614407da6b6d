package client

import (
	"context"

	"github.com/fencefs/fencefs/internal/nfs/companion"
)

// RecordGuestSize tells the servers the size that the guest of f knows, for the File that continues that guest.
// It does nothing unless f holds the image, and fails before cluster version 6.
func (f *File) RecordGuestSize(ctx context.Context, size int64) error {
	return newPathError("record guest size", f.name, f.callForAttachment(ctx, func(server companion.Client, reference companion.AttachmentReference) error {
		return server.RecordGuestSize(ctx, reference, uint64(size))
	}))
}

// FetchGuestSize returns the size of the last RecordGuestSize of the holder that precedes f, or 0 if that has recorded none.
func (f *File) FetchGuestSize(ctx context.Context) (int64, error) {
	var size uint64
	err := f.callForAttachment(ctx, func(server companion.Client, reference companion.AttachmentReference) (err error) {
		size, err = server.GetGuestSize(ctx, reference)
		return err
	})
	return int64(size), newPathError("fetch guest size", f.name, err)
}
