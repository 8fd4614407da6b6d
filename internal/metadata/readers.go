package metadata

import "slices"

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
	return writer.IsUnwritten || o.IsSourceCurrent || slices.ContainsFunc(o.Attachments, Attachment.isOutdatedByWrite)
}

// recordWrite follows the take that precedes a write.
func (o *Ownership) recordWrite(writer *Attachment) {
	writer.IsUnwritten, o.IsSourceCurrent = false, false
	o.revoke(o.cause, false, Attachment.isOutdatedByWrite)
}
