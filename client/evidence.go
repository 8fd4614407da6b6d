package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
	"github.com/fencefs/fencefs/internal/oncrpc"
)

type (
	// Evidence tells whether a guest's saved memory has a current view of an image.
	Evidence = base.ImageEvidence
	// GuestDisk is the name and the identity of one disk of a guest.
	GuestDisk = base.GuestDisk
)

// EvidenceQuery selects an Evidence. Owner and GuestID are those of OpenOptions.
type EvidenceQuery struct {
	ImageID        uint64
	Owner, GuestID string
	// AsksMembers sets Evidence.HasLiveMember. As an Open does, it releases the members that have ended, and fences silent ones.
	AsksMembers bool
}

// FetchEvidence fails with errors.ErrUnsupported while the leader is of release 0.3.0.
func (c *Client) FetchEvidence(ctx context.Context, query EvidenceQuery) (evidence Evidence, err error) {
	err = c.callServer(ctx, func(session *nfsclient.Session) (err error) {
		evidence, err = session.Companion.GetEvidence(ctx, companion.EvidenceArguments{
			Client: uint64(session.ClientID), File: query.ImageID, Owner: []byte(query.Owner), GuestId: []byte(query.GuestID), AsksMembers: query.AsksMembers,
		})
		return markUnsupported(err)
	})
	return evidence, err
}

func markUnsupported(err error) error {
	if errors.Is(err, oncrpc.ErrProcedureUnavailable) {
		return fmt.Errorf("%w: the leader is of an earlier release", errors.ErrUnsupported)
	}
	return err
}

// RecordGuestDisks adds all disks of one process of a guest to Evidence.GuestDisks. If a name
// denotes another file than before, they replace that list. It does nothing before cluster version 7.
func (c *Client) RecordGuestDisks(ctx context.Context, guestID string, disks []GuestDisk) error {
	return c.callServer(ctx, func(session *nfsclient.Session) error {
		return markUnsupported(session.Companion.RecordGuestDisks(ctx, session.ClientID, guestID, disks))
	})
}

// UseRestorePermission ends Evidence.IsRestoreAllowed. It fails with ErrNoHandoff if a write or another Owner has done so.
func (f *File) UseRestorePermission(ctx context.Context) error {
	return newPathError("use restore permission", f.name, f.inode.client.callServer(ctx, func(session *nfsclient.Session) error {
		return session.Companion.UseRestorePermission(ctx, session.ClientID, f.inode.id, []byte(f.owner))
	}))
}
