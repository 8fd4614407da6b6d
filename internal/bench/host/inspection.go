package host

import (
	"context"
	"errors"

	"github.com/fencefs/fencefs/internal/history"
)

// inspectImage reads the working set beside the image's owner, and then tries to save a write if that must fail.
func (h *loadHost) inspectImage(ctx context.Context, image *openImage, command Command) error {
	image.Recorder().FollowOwner(command.Checkpoint)
	image.Recorder().ExcludeWritesAfter(command.NewestWrite)
	if !image.isReadOnly { // The owner's host was silent. A write would take the image, and the owner's return revokes this tool.
		h.memory.journal.Depose(image.Handle())
		if !command.HasMemberFault {
			image.Recorder().RecordViolation(history.SingleWriter, errors.New("a tool opened the image for writing beside a live owner"))
		}
	}
	spans := image.geometry.ListWorkingSetSpans()
	err := image.Read(ctx, spans...)
	if err == nil && image.isReadOnly {
		h.memory.journal.Supersede(image.Handle(), spans[0])
		_ = image.Save(ctx, spans[0]) // Its success is a violation in the journal.
	}
	return err
}
