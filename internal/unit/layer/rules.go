package layer

// rule is one clause of the rules in docs/layers.md. A test removes each from an engine, to show that the checks notice.
type rule string

const (
	ruleEraseBeforeUse       rule = "J1a-erase-before-use"
	ruleFlushErasure         rule = "J1b-flush-erasure"
	ruleNeverStoreZeros      rule = "J2-never-store-zeros"
	ruleVerifyTail           rule = "J3a-verify-tail"
	ruleOverwriteRemainder   rule = "J3b-overwrite-remainder"
	ruleFlushRecovery        rule = "J3c-flush-recovery"
	ruleJournalBeforePage    rule = "J4a-journal-before-page"
	rulePageBeforeSuperblock rule = "J4b-page-before-superblock"
	ruleFreeAfterCheckpoint  rule = "J5-free-after-checkpoint"
	ruleClearOwnership       rule = "P1a-clear-ownership"
	ruleFollowOnlyUnowned    rule = "P1b-follow-only-unowned"
	ruleMergeOnlyChild       rule = "P2a-merge-only-child"
	ruleFreeOnlyOwned        rule = "P2b-free-only-owned"
	ruleCopyOnlyOwned        rule = "P3a-copy-only-owned"
	ruleUpdateDescendants    rule = "P3b-update-descendants"
	ruleFlushHome            rule = "P3c-flush-home"
	ruleCopyAgain            rule = "P3d-copy-again"
)

func (e *engine) hasRule(r rule) bool { return e.removedRule != r }
