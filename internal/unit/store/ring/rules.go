package ring

import "github.com/fencefs/fencefs/internal/mutation"

// The ordering rules, numbered as in docs/storage.md. A mutation build can remove each.
const (
	ruleAcknowledgeDurable      mutation.Protection = "store-1-acknowledge-only-durable"
	ruleCheckPosition           mutation.Protection = "store-2a-check-position"
	ruleCheckIncarnation        mutation.Protection = "store-2b-check-incarnation"
	ruleVerifyTailPayload       mutation.Protection = "store-2c-verify-tail-payload"
	ruleWaitForOldWrites        mutation.Protection = "store-3a-wait-for-old-writes"
	ruleSyncBeforeRecovery      mutation.Protection = "store-3b-sync-before-recovery"
	ruleCheckpointAfterRecovery mutation.Protection = "store-3c-checkpoint-after-recovery"
	ruleScanPastBadFrame        mutation.Protection = "store-4-scan-past-bad-frame"
	ruleDestageOnlyDurable      mutation.Protection = "store-5a-destage-only-durable"
	ruleSkipOnlyForDurable      mutation.Protection = "store-5b-skip-only-for-durable"
	ruleSyncHomeFirst           mutation.Protection = "store-6a-sync-home-first"
	ruleSyncTableFirst          mutation.Protection = "store-6b-sync-table-first"
	ruleCheckpointBeforeReuse   mutation.Protection = "store-6c-checkpoint-before-reuse"
	ruleWriteBothCheckpoints    mutation.Protection = "store-6d-write-both-checkpoints"
	ruleWriteOlderCopyFirst     mutation.Protection = "store-6e-write-older-copy-first"
	ruleChecksumPerEntry        mutation.Protection = "store-7a-checksum-per-entry"
	ruleEncodeHoles             mutation.Protection = "store-7b-encode-holes"
	ruleKeepOriginalChecksum    mutation.Protection = "store-7c-keep-original-checksum"
	ruleTableDefinesHoles       mutation.Protection = "store-8c-table-defines-holes"
	ruleReserveBeforeWrite      mutation.Protection = "store-9a-reserve-before-write"
	ruleSyncReservation         mutation.Protection = "store-9b-sync-reservation"
	rulePunchOnlyIfLast         mutation.Protection = "store-9c-punch-only-if-last"
)

func hasRule(rule mutation.Protection) bool { return !mutation.IsDisabled(rule) }
