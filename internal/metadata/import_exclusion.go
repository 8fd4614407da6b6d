package metadata

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// An import changes its image in place, through states that no snapshot has. From cluster version 8 it therefore
// excludes readers for as long as it holds the image: its take fails beside one, and so does a reader's open beside it.
// One that does not complete excludes them until a rollback, or until another user takes the image.

// IsImport reports whether a belongs to 'image import' or 'image import-diff'.
func (a Attachment) IsImport() bool { return a.HasInstancePrefix(base.AdminHost, base.ImportPrefix) }

// checkNotImported precedes the admission of a reader, and a snapshot. It wraps refusal.
func (s *State) checkNotImported(id base.FileID, refusal error) error {
	file, _ := s.files.Get(id)
	if holder, _ := s.FindAttachment(id, file.Image.Writer); file.Image.HasPartialImport || s.recordsLostOpens() && holder.Role == RoleHolder && holder.IsImport() {
		return fmt.Errorf("%w: %s", refusal, file.DescribeImport())
	}
	return nil
}

// DescribeImport returns why an import excludes the readers of f.
func (f File) DescribeImport() string {
	return fmt.Sprintf("an import is writing image %q, or has failed and needs a rollback", f.Image.Name)
}

// checkImportHasNoReader precedes a write by requester.
func (s *State) checkImportHasNoReader(id base.FileID, requester Requester) error {
	if writer, _ := s.attachments.Get(id, requester.Attachment); writer.Role != RoleCandidate || !writer.IsImport() {
		return nil
	}
	file, _ := s.files.Get(id)
	if err := s.checkNoOtherReader(file, requester.Client); err != nil {
		return fmt.Errorf("%w: %w", ErrLiveMember, err)
	}
	return nil
}
