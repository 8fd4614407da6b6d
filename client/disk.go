package client

import (
	"context"

	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// DiskProperties determine how a file appears to a guest. They never change.
type DiskProperties struct {
	// HasHashedSerial means that the serial number of a long name ends with a hash of it. It is false before cluster version 7.
	HasHashedSerial bool
}

// FetchDiskProperties asks the servers for the DiskProperties of the file.
func (f *File) FetchDiskProperties(ctx context.Context) (DiskProperties, error) {
	var result companion.DiskResult
	err := f.inode.client.callServer(ctx, func(session *nfsclient.Session) (err error) {
		result, err = session.Companion.GetDisk(ctx, session.ClientID, f.inode.id)
		return err
	})
	return DiskProperties{HasHashedSerial: result.HasHashedSerial}, newPathError("fetch disk properties", f.name, err)
}

// WaitForSourceEnd precedes a destination's modification that would destroy the image if its source still used it.
// If that is still attached after 5 s, it fails with ErrNoHandoff, and the File is revoked unless it has taken the image.
// It does nothing for a File without a source, and before cluster version 7.
func (f *File) WaitForSourceEnd(ctx context.Context) error {
	if !f.HasAttachment() {
		return nil
	}
	err := f.callForAttachment(ctx, func(server companion.Client, reference companion.AttachmentReference) error {
		return server.WaitForSourceEnd(ctx, reference)
	})
	f.updateDestinationRole(err, false)
	return newPathError("wait for source end", f.name, err)
}
