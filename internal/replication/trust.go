package replication

// After TrustDisk, a quorum can elect a log that lacks committed entries. The trusted server
// says so with each of its votes, so that the leader knows: see Status.TrustedTerm.

// announceTrust precedes the answer to a candidate.
func (c *Core) announceTrust(candidate MemberID) {
	if c.trustedTerm != 0 {
		c.sendMessage(Message{To: candidate, Comparison: &Comparison{TrustedTerm: c.trustedTerm}})
	}
}
