package metadata

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/mutation"
)

// Role is the state of an attachment (safety rule 8). Roles are stored: never renumber them.
type Role uint8

// The holder and the destinations are the image's members.
const (
	// RoleLegacy was attached by release 0.2.0 or at cluster version 1, and has not written.
	// It may be a migration destination that could not say so, and takes the image at its first write.
	RoleLegacy Role = iota
	// RoleCandidate takes the image at its first write, if no member is live.
	RoleCandidate
	// RoleDestination takes the image from the other members at its first write.
	RoleDestination
	// RoleHolder has taken the image.
	RoleHolder
	// RoleReadOnly was opened beside a live member, or against a pin. Only Attachment.IsRevokedByWrite lets a writer revoke it.
	RoleReadOnly
	// RoleYielded was displaced by a migration or a move with all its writes saved, or by a guest before any write. It may read.
	RoleYielded
	// RoleRevoked may neither write nor read.
	RoleRevoked
)

var roleNames = [...]string{"legacy", "candidate", "destination", "holder", "read-only", "yielded", "revoked"}

func (r Role) String() string { return roleNames[r] }

// IsMember reports whether r is the holder or a destination.
func (r Role) IsMember() bool { return r == RoleHolder || r == RoleDestination }

// MayRunGuest reports whether an attachment of role r must be asked before another may write.
func (r Role) MayRunGuest() bool { return r.IsMember() || r == RoleLegacy }

// IsWritable reports whether an attachment of role r holds the image or may take it.
func (r Role) IsWritable() bool { return r.MayRunGuest() || r == RoleCandidate }

// isBarred reports whether an attachment of role r has lost the image.
func (r Role) isBarred() bool { return r == RoleYielded || r == RoleRevoked }

// UserKind is the kind of program that uses an attachment. Kinds are stored: never renumber them.
type UserKind uint8

// The kinds of user.
const (
	UserUnknown UserKind = iota // It was attached like RoleLegacy.
	UserTool
	UserGuest
)

// Intent is what an opener asks for. Package client documents the fields, as OpenOptions.
type Intent struct {
	IsGuest         bool
	GuestID         string
	IsIncoming      bool
	MayBeIncoming   bool
	RequireWritable bool
	IsExclusive     bool
	RequireHandoff  bool
	SaveTime        Timestamp `since:"4"`
	ReportsRun      bool      `since:"5"`
	Save            GuestSave `since:"5"`

	RequireConsistentReads bool `since:"7"`
}

// Answers is what the leader learned when it asked the members of an image.
// Those that had ended are in neither list, because it has released them.
type Answers struct {
	Live, Silent []base.AttachmentID
}

// RevocationCause labels an EventRevocation. The set is fixed, because it labels a metric too.
type RevocationCause string

// The causes of a revocation.
const (
	CauseGuestOpen         RevocationCause = "a guest opened the image"
	CauseMigration         RevocationCause = "first write of a destination"
	CauseFirstWrite        RevocationCause = "first write of a newer attachment"
	CauseHolderWrite       RevocationCause = "write of the holder"
	CauseSilentDestination RevocationCause = "destination silent for idle_fence_timeout"
	CauseMove              RevocationCause = "moved by the operator"
	CauseForce             RevocationCause = "forced by the operator"
	CauseShrink            RevocationCause = "image shrunk"
	CauseRestore           RevocationCause = "metadata restored"
)

// RevocationCauses lists every RevocationCause.
var RevocationCauses = []RevocationCause{
	CauseGuestOpen, CauseMigration, CauseFirstWrite, CauseHolderWrite, CauseSilentDestination, CauseMove, CauseForce, CauseShrink, CauseRestore,
	CauseNoHandoff,
}

var (
	// ErrLiveMember refuses a writer beside a live member of the image. It is NFS4ERR_ACCESS.
	ErrLiveMember = errors.New("another attachment is using the image")
	// ErrMembersUnknown means that the command needs Answers from the image's present members.
	ErrMembersUnknown = errors.New("the members of the image have to be asked")
)

// Ownership is the state machine of safety rule 8, for one image: nobody writes from
// an outdated view, and only a migration or the operator displaces a live writer.
// docs/ownership.md has the rule in full.
//
// It is a copy that refers to no other state. A command loads it, applies one
// transition, checks that no layout outlives what the transition ended, and stores it.
type Ownership struct {
	Image
	Attachments []Attachment // Oldest first.

	cause        RevocationCause // Of the last transition.
	tracksGuests bool            // From cluster version 3.
	tracksRuns   bool            // From cluster version 4.
	tracksWrites bool            // From cluster version 7.
}

func (o *Ownership) findAttachment(id base.AttachmentID) *Attachment {
	index := slices.IndexFunc(o.Attachments, func(attachment Attachment) bool { return attachment.ID == id })
	if index < 0 {
		return nil
	}
	return &o.Attachments[index]
}

// GetRole returns the role of an attachment. One that has been deleted is revoked.
func (o *Ownership) GetRole(id base.AttachmentID) Role {
	if attachment := o.findAttachment(id); attachment != nil {
		return attachment.Role
	}
	return RoleRevoked
}

// ListAttachments returns the attachments whose role is selected.
func (o *Ownership) ListAttachments(isSelected func(Role) bool) []Attachment {
	return slices.DeleteFunc(slices.Clone(o.Attachments), func(attachment Attachment) bool { return !isSelected(attachment.Role) })
}

// IsWriteThrough reports whether the holder must save each write before it
// acknowledges it, because a destination may continue the guest at any time.
func (o *Ownership) IsWriteThrough() bool {
	return slices.ContainsFunc(o.Attachments, func(attachment Attachment) bool { return attachment.Role == RoleDestination })
}

// CheckUnused fails with ErrInUse if the image has a member, silent or not, or is open for writing.
func (o *Ownership) CheckUnused() error {
	for _, attachment := range o.Attachments {
		if attachment.IsInUse() {
			return o.newInUseError(attachment)
		}
	}
	return nil
}

func (o *Ownership) newInUseError(attachment Attachment) error {
	return fmt.Errorf("image %q is %w: attached on host %q", o.Name, ErrInUse, attachment.Host)
}

func (o *Ownership) newLiveMemberError(member Attachment) error {
	return fmt.Errorf("%w %q, on host %q", ErrLiveMember, o.Name, member.Host)
}

// CheckPin fails with ErrPinned if the image is pinned to another host.
func (o *Ownership) CheckPin(host string) error {
	if o.Pinned && o.Host != "" && o.Host != host {
		return fmt.Errorf("%w: %q belongs to host %q", ErrPinned, o.Name, o.Host)
	}
	return nil
}

// checkNoLiveMember succeeds if every member is silent, by answers.
func (o *Ownership) checkNoLiveMember(answers Answers) error {
	return o.checkAllSilent(o.ListAttachments(Role.MayRunGuest), answers)
}

func (o *Ownership) checkAllSilent(members []Attachment, answers Answers) (err error) {
	for _, member := range members {
		if slices.Contains(answers.Live, member.ID) {
			return o.newLiveMemberError(member)
		}
		if !slices.Contains(answers.Silent, member.ID) {
			err = ErrMembersUnknown
		}
	}
	return err
}

// isDestination reports whether an opener with intent continues the guest of members.
func isDestination(intent Intent, members []Attachment) bool {
	isOtherUser := func(member Attachment) bool {
		return member.Kind == UserTool || member.Kind == UserGuest && member.GuestID != intent.GuestID
	}
	return len(members) > 0 && (intent.IsIncoming || intent.MayBeIncoming && !slices.ContainsFunc(members, isOtherUser))
}

// admit decides the role of opener, a candidate that is being opened.
func (o *Ownership) admit(opener *Attachment, intent Intent, answers Answers) error {
	members := o.ListAttachments(Role.MayRunGuest)
	refusal := o.CheckPin(opener.Host)
	if refusal != nil && (intent.IsIncoming || intent.MayBeIncoming) {
		return refusal
	}
	if refusal == nil {
		refusal = o.checkNoLiveMember(answers)
	}
	switch {
	case errors.Is(refusal, ErrMembersUnknown):
		return refusal
	case intent.IsExclusive && len(members) > 0:
		return o.newLiveMemberError(members[0])
	case refusal == nil && o.isKnownToBeOutdated(intent):
		return fmt.Errorf("%w: image %q has been written or replaced since the guest's memory was saved", ErrNoHandoff, o.Name)
	case isDestination(intent, members):
		opener.Role = RoleDestination
	case intent.RequireHandoff && refusal == nil && (len(members) > 0 || !o.HasHandoffFor(intent.GuestID)):
		return fmt.Errorf("%w: the last holder of image %q was another user, or did not end in order", ErrNoHandoff, o.Name)
	case intent.MayBeIncoming && refusal == nil && intent.GuestID != "" && intent.GuestID == o.OutdatedGuestID:
		return fmt.Errorf("%w: another user has taken image %q since this guest had it", ErrNoHandoff, o.Name)
	case refusal == nil && intent.SaveTime == UnknownSaveTime && (o.FirstWriteTime != 0 || o.HasReportedRuns):
		return fmt.Errorf("%w: image %q may have been written since the guest's memory was saved", ErrNoHandoff, o.Name)
	case refusal != nil && intent.RequireWritable:
		return refusal
	case refusal != nil && intent.RequireConsistentReads:
		return o.admitConsistentReader(opener, answers)
	case refusal != nil:
		opener.Role = RoleReadOnly
	case intent.IsGuest:
		o.takeForGuest(opener)
	}
	return nil
}

// checkWrite decides whether an attachment of client may write, and so take, the image.
func (o *Ownership) checkWrite(requester Requester, answers Answers) error {
	writer := o.findAttachment(requester.Attachment)
	switch {
	case writer != nil && writer.Role.isBarred():
		return newRevokedError(o.Image)
	case writer != nil && writer.Role == RoleCandidate && requester.Resume:
		return fmt.Errorf("%w: attachment %d of image %q has been released", ErrOwnershipLost, writer.ID, o.Name)
	case writer == nil || writer.Client != requester.Client || writer.Role == RoleReadOnly:
		return fmt.Errorf("%w %q for writing", ErrNotAttached, o.Name)
	}
	if err := o.CheckPin(writer.Host); err != nil || writer.Role != RoleCandidate {
		return err
	}
	return o.checkNoLiveMember(answers)
}

// isDisplaced reports whether a take by taker revokes other. A member's take excludes the
// destinations that have joined after it, because they are waiting to continue its guest.
func isDisplaced(other, taker Attachment) bool {
	isWaiting := other.ID > taker.ID && taker.Role.MayRunGuest() && (other.Role == RoleDestination || other.Role == RoleLegacy)
	return other.ID != taker.ID && other.Role.IsWritable() && !isWaiting
}

// needsTake reports whether a write by an attachment that passed checkWrite changes o.
func (o *Ownership) needsTake(id base.AttachmentID) bool {
	taker := *o.findAttachment(id)
	return taker.Role != RoleHolder || taker.WasFenced || o.needsRecordWrite(taker) ||
		slices.ContainsFunc(o.Attachments, func(other Attachment) bool { return isDisplaced(other, taker) })
}

// takeForWrite precedes a write by an attachment that passed checkWrite.
func (o *Ownership) takeForWrite(id base.AttachmentID) {
	taker := o.findAttachment(id)
	switch taker.Role {
	case RoleHolder:
		o.take(taker, CauseHolderWrite)
	case RoleDestination:
		o.take(taker, CauseMigration)
	default:
		o.take(taker, CauseFirstWrite)
	}
	o.recordWrite(taker)
}

// take makes taker the holder.
func (o *Ownership) take(taker *Attachment, cause RevocationCause) {
	previousHolder, isMigration := o.Writer, taker.Role == RoleDestination || taker.Role == RoleLegacy
	o.revoke(cause, isMigration, func(other Attachment) bool { return isDisplaced(other, *taker) })
	if taker.Role != RoleHolder {
		o.recordRun(*taker)
		o.PreviousGuestSize, o.GuestSize = o.GuestSize, 0
		o.Source, o.Successor = 0, 0
		if isMigration && o.GetRole(previousHolder) == RoleYielded {
			o.Source, o.Successor = previousHolder, taker.ID
		}
		o.IsSourceCurrent = o.Source != 0 && o.tracksWrites
	}
	taker.Role, taker.WasFenced = RoleHolder, false
	o.Writer, o.Host = taker.ID, taker.Host
	o.recordTaker(taker.GuestID)
	o.clearHandoff()
}

// revoke revokes the selected attachments. With mayYield, a holder that has returned its layout
// yields instead. So does RoleLegacy: release 0.2.0 cannot declare a reader, and promised that it could continue to read.
func (o *Ownership) revoke(cause RevocationCause, mayYield bool, isSelected func(Attachment) bool) {
	o.cause = cause
	for index := range o.Attachments {
		switch attachment := &o.Attachments[index]; {
		case !isSelected(*attachment):
		case mutation.IsDisabled(mutation.BarOlderAttachments):
			attachment.Role = RoleLegacy
		case mayYield && (attachment.Role == RoleHolder && !attachment.WasFenced || attachment.Role == RoleLegacy):
			attachment.Role = RoleYielded
		default:
			attachment.Role = RoleRevoked
		}
	}
}

// revokeAll leaves no attachment that may read or write.
func (o *Ownership) revokeAll(cause RevocationCause) {
	o.revoke(cause, false, func(Attachment) bool { return true })
	o.clearHandoff()
	o.Source, o.Successor = 0, 0
}

// release ends the membership of an attachment whose user has ended. Its Owner may open it again until another takes the image.
func (o *Ownership) release(id base.AttachmentID) {
	if member := o.findAttachment(id); member != nil && member.Role.MayRunGuest() {
		member.Role, member.WasFenced = RoleCandidate, false
	}
}

// checkMembersAreLocal fails if a pin would exclude a member.
func (o *Ownership) checkMembersAreLocal() error {
	for _, member := range o.ListAttachments(Role.IsMember) {
		if member.Host != o.Host {
			return o.newInUseError(member)
		}
	}
	return nil
}

// IsSourceOn reports whether host has a source that the image can be given back to.
func (o *Ownership) IsSourceOn(host string) bool {
	source := o.findAttachment(o.Source)
	return source != nil && source.Host == host
}

// move assigns the image to host, and reports whether it gave it back to a source there.
// After a write of the source's successor, that is safe only if it never ran the guest, which the operator has to know.
func (o *Ownership) move(host string, force bool) (isGivenBack bool, err error) {
	if o.IsSourceOn(host) && o.tracksWrites && !o.IsSourceCurrent && !force {
		return false, fmt.Errorf("%w: host %q has the source of a migration of image %q, whose destination has written; "+
			"end that source, or use --force to give the image back to it if the destination never ran the guest", ErrInvalid, host, o.Name)
	}
	successor := o.findAttachment(o.Successor)
	hasSuccessorEnded := successor == nil || successor.Role == RoleCandidate
	if o.IsSourceOn(host) && (hasSuccessorEnded || force) {
		o.take(o.findAttachment(o.Source), CauseMove)
		return true, nil
	}
	o.revoke(CauseMove, true, func(other Attachment) bool { return other.Host != host && other.Role.IsWritable() })
	if o.Host != host {
		o.Writer, o.Host = 0, host
	}
	return false, nil
}
