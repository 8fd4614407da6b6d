package agent

import "strings"

// Role is a prefix of an export's tag, by which a client declares how it opens the image.
type Role string

// The roles that a tag or a socket can declare.
const (
	RoleUndeclared Role = ""
	// RoleGuest takes the image at its open, as a system QEMU does.
	RoleGuest Role = "guest"
	// RoleIncoming is the destination of a migration.
	RoleIncoming Role = "incoming"
	// RoleReadOnly takes nothing and is never revoked.
	RoleReadOnly Role = "readonly"
)

func (r Role) isDeclaredBy(tag string) bool { return strings.HasPrefix(tag, string(r)) }

// applyTo returns the tag that a client gets on a socket with role r. It can always ask for less.
func (r Role) applyTo(tag string) string {
	if r.isDeclaredBy(tag) || RoleReadOnly.isDeclaredBy(tag) {
		return tag
	}
	return string(r) + tag
}
