package coordinator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// sourceEndTimeout is how long management gets to end the source of a migration that has completed.
const sourceEndTimeout = 5 * time.Second

// WaitForSourceEnd revokes a destination, and fails with metadata.ErrNoHandoff, if an older member, or the source that has yielded,
// stays attached for sourceEndTimeout. A silent one counts until its client expires, because its QEMU may outlive its agent.
func (c *Coordinator) WaitForSourceEnd(ctx context.Context, file base.FileID, id base.AttachmentID) error {
	hasSource := func(ownership *metadata.Ownership) bool {
		return slices.ContainsFunc(ownership.Attachments, func(other metadata.Attachment) bool {
			client, _ := c.findMemberClient(other)
			return other.ID < id && client.ID != 0 && (other.Role.IsMember() || other.ID == ownership.Source && id == ownership.Successor)
		})
	}
	deadline := time.Now().Add(sourceEndTimeout)
	_, err := repeatQuery(ctx, c, HandoffPending, func() (HandoffAnswer, error) {
		switch ownership := c.GetOwnership(file); {
		case !ownership.GetRole(id).IsWritable():
			return HandoffRefused, fmt.Errorf("%w: attachment %d is %s", metadata.ErrOwnershipLost, id, ownership.GetRole(id))
		case !hasSource(ownership):
			return HandoffReady, nil
		case time.Now().Before(deadline):
			return HandoffPending, nil
		}
		if _, err := metastore.Propose(c.Leader, metadata.RefuseDestination{File: file, Attachment: id, IsMirrorTarget: true}); err != nil {
			return HandoffRefused, err
		}
		return HandoffRefused, fmt.Errorf("%w for attachment %d", metadata.ErrNoHandoff, id)
	})
	return err
}
