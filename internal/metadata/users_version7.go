package metadata

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// Until cluster version 8 these checks stand in for State.ListUsers, so that an older log replays to the same state.

// checkDetached fails if file is an image that is in use. Cluster version 1 overlooks a detached holder.
func (s *State) checkDetached(file File) error {
	if s.hasRoles() {
		ownership := s.GetOwnership(file.ID)
		return ownership.CheckUnused()
	}
	for _, attachment := range s.attachments.Scan(file.ID) {
		if attachment.Client != 0 && !attachment.Barred {
			return fmt.Errorf("image %q is %w: attached on host %q", file.Image.Name, ErrInUse, attachment.Host)
		}
	}
	return nil
}

// checkNotOpen fails with ErrInUse, naming the host, if file is attached or open.
func (s *State) checkNotOpen(file File) error {
	if err := s.checkDetached(file); err != nil {
		return err
	}
	if row, found := s.opens.Ceiling(file.ID, 0); found {
		client, _ := s.clients.Get(row.Value.Client)
		return fmt.Errorf("file is %w: open on host %q", ErrInUse, client.Host)
	}
	return nil
}

// checkNoGuest fails with ErrInUse if file is an image that is attached, or that a native client has open for reading.
func (s *State) checkNoGuest(file File) error {
	if err := s.checkDetached(file); err != nil || s.GetClusterVersion() < base.ClusterVersion3 {
		return err
	}
	for _, open := range s.opens.Scan(file.ID) {
		if client, _ := s.clients.Get(open.Client); file.IsImage && !client.Stock && open.Access == ShareRead && open.Attachment == 0 {
			return fmt.Errorf("image %q is %w: open for reading on host %q", file.Image.Name, ErrInUse, client.Host)
		}
	}
	return nil
}
