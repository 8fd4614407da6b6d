package metadata

import "github.com/fencefs/fencefs/internal/base"

// Traits tell the leader how to propose a command. They do not affect its result.
type Traits uint8

const (
	// TraitWakesNobody marks a frequent command that changes no key, fence, host, unit or free space that anyone waits for.
	TraitWakesNobody Traits = 1 << iota
	// TraitMayGrowFile marks an operator's command that needs the bytes beyond the size zeroed first.
	TraitMayGrowFile
	// TraitPrecedesUnitRemoval marks a command that grants nothing, and that the removal of a lost unit may need.
	TraitPrecedesUnitRemoval
	// TraitKeepsStorage marks a command that frees no committed extent, so it may overlap mediated I/O.
	TraitKeepsStorage
)

// Has reports whether t includes trait.
func (t Traits) Has(trait Traits) bool { return t&trait != 0 }

// GetTraits returns the traits of command.
func GetTraits(command any) Traits { return commandTypes[getOpcode(command)].traits }

// commandTypes has the one descriptor of each command, by opcode. Opcodes are stored in the Raft log: never
// renumber them. A command whose cost is not constant also implements costEstimator.
var commandTypes = [...]commandType{
	1: describe[BeginTerm](),
	3: describe[CompleteBootstrap](),
	4: describe[RaiseClusterVersion](),

	10: describe[Create]().with(TraitWakesNobody),
	11: describe[Link]().with(TraitWakesNobody),
	12: describe[Remove]().with(TraitWakesNobody),
	13: describe[Rename]().with(TraitWakesNobody),
	14: describe[SetAttributes]().with(TraitWakesNobody),
	15: describe[ReclaimFile](),

	20: describe[ExchangeID](),
	21: describe[CreateSession](),
	22: describe[DestroySession](),
	23: describe[DestroyClient](),
	24: describe[ExpireClient](),
	25: describe[CompleteReclaim](),
	26: describe[UpdateSession](),

	30: describe[OpenFile]().with(TraitWakesNobody),
	31: describe[DowngradeOpen](),
	32: describe[CloseFile]().with(TraitWakesNobody),
	33: describe[LockRange]().with(TraitWakesNobody),
	34: describe[UnlockRange]().with(TraitWakesNobody),
	35: describe[FreeStateID](),

	40: describe[GetLayout]().withoutReplay().with(TraitWakesNobody),
	41: describe[CommitLayout]().with(TraitWakesNobody),
	42: describe[ReturnLayout]().with(TraitWakesNobody),
	44: describe[RecallLayout]().withoutReplay().with(TraitWakesNobody),
	45: describe[PrepareWrite]().withoutReplay().with(TraitWakesNobody),
	46: describe[FinishWrite]().with(TraitWakesNobody),
	47: describe[Deallocate]().with(TraitWakesNobody),
	48: describe[DeallocateStep]().withoutReplay().with(TraitWakesNobody),

	50: describe[CreateImage]().with(TraitWakesNobody),
	51: describe[ResizeImage]().with(TraitMayGrowFile),
	52: describe[AttachImage]().with(TraitWakesNobody),
	53: describe[ForgetAttachment]().with(TraitWakesNobody),
	54: describe[PinImage](),
	55: describe[MoveImage](),
	56: describe[WatchFile](),
	57: describe[LimitImage]().since(base.ClusterVersion8).with(TraitWakesNobody),
	58: describe[RecordIO]().since(base.ClusterVersion8).with(TraitWakesNobody),

	60: describe[BeginFence](),
	61: describe[ConfirmFence](),
	62: describe[RenewKey](),
	63: describe[PutHost](),
	64: describe[FenceHost](),
	65: describe[RemoveHost](),
	66: describe[ConfirmFences]().since(base.ClusterVersion8),

	70: describe[AddUnit](),
	71: describe[ActivateUnit](),
	72: describe[SuspendUnit](),
	73: describe[QuarantineUnit](),
	74: describe[LiftQuarantine](),
	75: describe[RemoveUnit](),
	76: describe[RecordFlushCounters]().with(TraitWakesNobody),
	77: describe[MarkZeroed](),

	79: describe[RecordStalls]().since(base.ClusterVersion8).with(TraitWakesNobody),
	80: describe[AddReplica](),
	81: describe[RemoveReplica](),
	82: describe[SetMirrorState](),
	83: describe[ReplaceReplica]().since(base.ClusterVersion8),
	84: describe[FreeSlot]().since(base.ClusterVersion8),
	85: describe[PutMachine]().since(base.ClusterVersion8),
	86: describe[RemoveMachine]().since(base.ClusterVersion8),
	87: describe[SetMaintenance]().since(base.ClusterVersion8),
	88: describe[ChangeDisk]().since(base.ClusterVersion8),
	89: describe[SetHealing]().since(base.ClusterVersion8),

	90: describe[DrainUnit](),
	91: describe[BeginRelocation](),
	92: describe[EndRelocation](),
	93: describe[StartRebalance]().since(base.ClusterVersion8).with(TraitWakesNobody),
	94: describe[EndRebalanceStep]().since(base.ClusterVersion8).with(TraitWakesNobody),

	100: describe[OpenAttachment]().since(base.ClusterVersion2).with(TraitWakesNobody),
	101: describe[TakeImage]().since(base.ClusterVersion2).with(TraitWakesNobody),
	102: describe[ReleaseAttachment]().since(base.ClusterVersion2).with(TraitWakesNobody),
	103: describe[RevokeExpiredDestinations]().since(base.ClusterVersion2),
	104: describe[RevokeAttachments]().since(base.ClusterVersion2).with(TraitPrecedesUnitRemoval | TraitKeepsStorage),
	105: describe[RecordHandoff]().since(base.ClusterVersion2).with(TraitWakesNobody),
	106: describe[RefuseDestination]().since(base.ClusterVersion2),
	107: describe[StartDestination]().since(base.ClusterVersion2).with(TraitWakesNobody),
	108: describe[RecordGuestSize]().since(base.ClusterVersion6),
	109: describe[RecordGuestDisks]().since(base.ClusterVersion7),

	110: describe[AllowRestore]().since(base.ClusterVersion7),
	111: describe[UseRestorePermission]().since(base.ClusterVersion7),
	112: describe[RecordTableLoad]().since(base.ClusterVersion7).with(TraitWakesNobody),
	113: describe[ConfirmReplay]().since(base.ClusterVersion8).with(TraitWakesNobody),

	120: describe[AssignHistory]().since(base.ClusterVersion2),
	121: describe[RecordDisks]().since(base.ClusterVersion2),
	122: describe[AcknowledgeDisk]().since(base.ClusterVersion2),

	123: describe[ForgetLostOpen]().since(base.ClusterVersion8).with(TraitWakesNobody),
	124: describe[RenewContentIDs]().since(base.ClusterVersion8).with(TraitWakesNobody),

	130: describe[SetMarkWindow]().since(base.ClusterVersion2),

	150: describe[ConvertUnit]().since(base.ClusterVersion7),

	140: describe[RecordBackup]().since(base.ClusterVersion2),
	141: describe[AnnouncePairing]().since(base.ClusterVersion8).with(TraitWakesNobody),
	142: describe[AnnounceWitnessSet]().since(base.ClusterVersion8).with(TraitWakesNobody),
	143: describe[CommitWitnessSet]().since(base.ClusterVersion8).with(TraitWakesNobody),
	144: describe[RecordServerRemoval]().since(base.ClusterVersion8).with(TraitWakesNobody),

	160: describe[StartArchive]().since(base.ClusterVersion7),
	161: describe[SetArchiveMember]().since(base.ClusterVersion7),
	162: describe[ReserveArchiveArea]().since(base.ClusterVersion7),
	163: describe[ReleaseArchiveAreas]().since(base.ClusterVersion7),
	164: describe[RecordReceipts]().since(base.ClusterVersion7).with(TraitWakesNobody),
	165: describe[TrustReplica]().since(base.ClusterVersion7),
	166: describe[ConfirmUnitAddition]().since(base.ClusterVersion7),
	167: describe[RecordTargetRestart]().since(base.ClusterVersion7),
	168: describe[ResumeTarget]().since(base.ClusterVersion7),

	175: describe[AdvanceSlot]().since(base.ClusterVersion2),
	176: describe[CreateImageForHost]().since(base.ClusterVersion2).with(TraitWakesNobody),

	180: describe[PrepareSnapshots]().since(base.ClusterVersion7).with(TraitWakesNobody),
	181: describe[CommitSnapshots]().since(base.ClusterVersion7).with(TraitWakesNobody),
	182: describe[DeleteSnapshot]().since(base.ClusterVersion7).with(TraitWakesNobody),
	183: describe[RenameSnapshot]().since(base.ClusterVersion7).with(TraitWakesNobody),
	184: describe[PrepareClones]().since(base.ClusterVersion7).with(TraitWakesNobody),
	185: describe[CreateClones]().since(base.ClusterVersion7).with(TraitWakesNobody),
	186: describe[BeginRollback]().since(base.ClusterVersion7),
	187: describe[FinishRollback]().since(base.ClusterVersion7),
	188: describe[AbandonLayers]().since(base.ClusterVersion7).with(TraitWakesNobody),
	189: describe[RecordLayerBytes]().since(base.ClusterVersion7),

	190: describe[SetUnitCredentials]().since(base.ClusterVersion2),
	191: describe[BeginLayerRemoval]().since(base.ClusterVersion7).with(TraitWakesNobody),
	192: describe[ForgetLayer]().since(base.ClusterVersion7).with(TraitWakesNobody),
	193: describe[FreeZeroExtents]().since(base.ClusterVersion7),
	194: describe[FinishLayerCleanup]().since(base.ClusterVersion7),
	195: describe[FinishLayerTransfer]().since(base.ClusterVersion7),
	196: describe[MakeExtentsPlain]().since(base.ClusterVersion8),
	197: describe[AdvanceRollback]().since(base.ClusterVersion8),

	205: describe[ReportSecondMachine]().since(base.ClusterVersion2),

	210: describe[RevokeFileState]().since(base.ClusterVersion3),
	211: describe[ReserveInitiator]().since(base.ClusterVersion3),
	212: describe[BeginWrite]().withoutReplay().since(base.ClusterVersion5),
	213: describe[ResolveWrite]().since(base.ClusterVersion5),

	225: describe[RecordUnitStamp]().since(base.ClusterVersion3).with(TraitWakesNobody),
	226: describe[BeginAppend]().since(base.ClusterVersion3).with(TraitWakesNobody),
	227: describe[AbandonAppend]().since(base.ClusterVersion3).with(TraitWakesNobody),
	228: describe[CleanTail]().since(base.ClusterVersion3).with(TraitWakesNobody),
	229: describe[FinishTruncation]().since(base.ClusterVersion3).with(TraitWakesNobody),

	230: describe[PrepareUnitRemoval]().since(base.ClusterVersion3),
	231: describe[LeaveLostHome]().since(base.ClusterVersion3).with(TraitPrecedesUnitRemoval),
	232: describe[AgeBackups]().since(base.ClusterVersion3),
	233: describe[MarkReplicaSetsUnverified]().since(base.ClusterVersion3),
	234: describe[VerifyReplicaSet]().since(base.ClusterVersion3),
	235: describe[ConfirmRemovalRecord]().since(base.ClusterVersion4),
	236: describe[ConfirmFrees]().since(base.ClusterVersion5).with(TraitWakesNobody),

	238: describe[AssignStampSlot]().since(base.ClusterVersion8).with(TraitWakesNobody),
	239: describe[RecordUnstampedWrite]().since(base.ClusterVersion8).with(TraitWakesNobody),

	243: describe[SetRetentionID]().since(base.ClusterVersion3),
	244: describe[RestoreClaims]().since(base.ClusterVersion5).with(TraitWakesNobody),

	250: describe[RecordRun]().since(base.ClusterVersion5),
	254: describe[SetReplicaAddresses]().since(base.ClusterVersion3),
}
