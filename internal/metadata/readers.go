package metadata

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// A view of an image is outdated by a write, not by a take. So from cluster version 7 an attachment that
// only reads may stay beside a member that has not written, and the image's next write revokes it (safety rule 8).

// mayKeepReading reports whether a, which a guest's open displaces, has a user and has seen nothing but the image's saved state.
func (a Attachment) mayKeepReading() bool {
	return a.IsUnwritten && (a.Client != 0 || a.Instance != "")
}

func (a Attachment) isOutdatedByWrite() bool { return a.IsRevokedByWrite && a.Role != RoleRevoked }

// takeForGuest is the take of a guest's open.
func (o *Ownership) takeForGuest(guest *Attachment) {
	for index, other := range o.Attachments {
		if isDisplaced(other, *guest) && other.mayKeepReading() {
			o.Attachments[index].Role, o.Attachments[index].IsRevokedByWrite = RoleYielded, true
		}
	}
	o.take(guest, CauseGuestOpen)
}

// admitConsistentReader makes opener read-only until the next write, unless a live member has written.
func (o *Ownership) admitConsistentReader(opener *Attachment, answers Answers) error {
	writers := slices.DeleteFunc(o.ListAttachments(Role.MayRunGuest), func(member Attachment) bool { return member.IsUnwritten })
	opener.Role, opener.IsRevokedByWrite = RoleReadOnly, true
	return o.checkAllSilent(writers, answers)
}

// needsRecordWrite reports whether recordWrite would change o.
func (o *Ownership) needsRecordWrite(writer Attachment) bool {
	return writer.IsUnwritten || o.IsSourceCurrent || slices.ContainsFunc(o.Attachments, func(other Attachment) bool {
		return other.isOutdatedByWrite() || other.ID != writer.ID && other.Tables == TablesCurrent
	})
}

// recordWrite follows the take that precedes a write.
func (o *Ownership) recordWrite(writer *Attachment) {
	writer.IsUnwritten, o.IsSourceCurrent = false, false
	o.revoke(o.cause, false, Attachment.isOutdatedByWrite)
	for index, other := range o.Attachments {
		if other.ID != writer.ID && other.Tables == TablesCurrent {
			o.Attachments[index].Tables = TablesOutdated
		}
	}
}

// TableState tells whether another attachment has written since a RecordTableLoad. States are stored: never renumber them.
type TableState uint8

// The states.
const (
	TablesUnrecorded TableState = iota
	TablesCurrent
	TablesOutdated
)

// RecordTableLoad precedes the read with which a migration's destination loads the tables of a qcow2 image.
// The write layouts of other attachments conflict, so that their next write is logged, whatever then happens to their host.
type RecordTableLoad struct {
	File       base.FileID
	Attachment base.AttachmentID
}

func (c RecordTableLoad) apply(s *State) (None, error) {
	attachment, found := s.attachments.Get(c.File, c.Attachment)
	if !found {
		return None{}, ErrNotAttached
	}
	attachment.Tables = TablesCurrent
	s.storeAttachment(attachment)
	return None{}, s.checkNoWriteLayouts(c.File, func(layout Layout) bool { return layout.Attachment != c.Attachment })
}
