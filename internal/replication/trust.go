package replication

import "github.com/fencefs/fencefs/internal/base"

// After TrustDisk, a quorum can elect a log that lacks committed entries. The trusted server
// says so with each of its votes, so that the leader knows: see Status.TrustedTerm.

// raiseTrustedTerm stores term before any later vote or entry, so that a restart before the election does not forget it.
func (c *Core) raiseTrustedTerm(term base.Term) {
	if term > c.trustedTerm {
		c.trustedTerm = term
		c.submitWrite(&Write{TrustedTerm: term})
	}
}

// announceTrust precedes the answer to a candidate.
func (c *Core) announceTrust(candidate MemberID) {
	if c.trustedTerm != 0 {
		c.sendMessage(Message{To: candidate, Comparison: &Comparison{TrustedTerm: c.trustedTerm}})
	}
}
