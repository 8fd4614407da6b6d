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

// WaitForSourceEnd revokes a destination, and fails with metadata.ErrNoHandoff, if an older member stays
// attached for sourceEndTimeout. A silent one counts until its client expires, because its QEMU may outlive its agent.
func (c *Coordinator) WaitForSourceEnd(ctx context.Context, file base.FileID, id base.AttachmentID) error {
	isSource := func(member metadata.Attachment) bool {
		client, _ := c.findMemberClient(member)
		return member.ID < id && client.ID != 0
	}
	deadline := time.Now().Add(sourceEndTimeout)
	_, err := repeatQuery(ctx, c, HandoffPending, func() (HandoffAnswer, error) {
		switch ownership := c.GetOwnership(file); {
		case !ownership.GetRole(id).IsMember():
			return HandoffRefused, fmt.Errorf("%w: attachment %d is %s", metadata.ErrOwnershipLost, id, ownership.GetRole(id))
		case !slices.ContainsFunc(ownership.ListAttachments(metadata.Role.IsMember), isSource):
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
