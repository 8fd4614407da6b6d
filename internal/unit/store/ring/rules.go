package ring

import "github.com/fencefs/fencefs/internal/mutation"

// The ordering rules, numbered as in docs/storage.md. A mutation build can remove each.
const (
	ruleAcknowledgeDurable      mutation.Protection = "store-1a-acknowledge-only-durable"
	ruleCompleteInOrder         mutation.Protection = "store-1b-complete-in-order"
	ruleCheckPosition           mutation.Protection = "store-2a-check-position"
	ruleCheckIncarnation        mutation.Protection = "store-2b-check-incarnation"
	ruleVerifyTailPayload       mutation.Protection = "store-2c-verify-tail-payload"
	ruleVerifySegmentDigest     mutation.Protection = "store-2d-verify-segment-digest"
	ruleWaitForOldWrites        mutation.Protection = "store-3a-wait-for-old-writes"
	ruleSyncBeforeRecovery      mutation.Protection = "store-3b-sync-before-recovery"
	ruleCheckpointAfterRecovery mutation.Protection = "store-3c-checkpoint-after-recovery"
	ruleScanPastBadFrame        mutation.Protection = "store-4-scan-past-bad-frame"
	ruleDestageOnlyDurable      mutation.Protection = "store-5a-destage-only-durable"
	ruleSkipOnlyForDurable      mutation.Protection = "store-5b-skip-only-for-durable"
	ruleKeepTabledChecksum      mutation.Protection = "store-5c-keep-tabled-checksum"
	ruleSyncRelocations         mutation.Protection = "store-5d-sync-relocations"
	ruleRelocateOnlyIntact      mutation.Protection = "store-5e-relocate-only-intact"
	ruleRelocateOnlyLast        mutation.Protection = "store-5f-relocate-only-last"
	ruleSyncHomeFirst           mutation.Protection = "store-6a-sync-home-first"
	ruleSyncTableFirst          mutation.Protection = "store-6b-sync-table-first"
	ruleCheckpointBeforeReuse   mutation.Protection = "store-6c-checkpoint-before-reuse"
	ruleWriteEveryCheckpoint    mutation.Protection = "store-6d-write-every-checkpoint"
	ruleWriteOlderCopyFirst     mutation.Protection = "store-6e-write-older-copy-first"
	ruleSyncDirectoryFirst      mutation.Protection = "store-6f-sync-directory-first"
	ruleChecksumPerSector       mutation.Protection = "store-7a-checksum-per-sector"
	ruleCheckSectorAddress      mutation.Protection = "store-7b-check-sector-address"
	ruleKeepOriginalChecksum    mutation.Protection = "store-7c-keep-original-checksum"
	ruleCheckSectorPosition     mutation.Protection = "store-7d-check-sector-position"
	ruleVerifyRebuiltPage       mutation.Protection = "store-7e-verify-rebuilt-page"
	ruleVerifyRebuiltRecords    mutation.Protection = "store-7f-verify-rebuilt-records"
	ruleTableDefinesHoles       mutation.Protection = "store-8-table-defines-holes"
	ruleReserveBeforeWrite      mutation.Protection = "store-9a-reserve-before-write"
	ruleSyncAllocation          mutation.Protection = "store-9b-sync-allocation"
	rulePunchOnlyIfLast         mutation.Protection = "store-9c-punch-only-if-last"
	ruleKeepUnreadable          mutation.Protection = "store-10-keep-unreadable"
)

func hasRule(rule mutation.Protection) bool { return !mutation.IsDisabled(rule) }
