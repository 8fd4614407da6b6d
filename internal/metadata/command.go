package metadata

import (
	"fmt"
	"reflect"
	"runtime/debug"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/codec"
)

// Command is a state change that yields an R.
type Command[R any] interface {
	apply(s *State) (R, error)
}

// None is the result of a command that returns only an error.
type None struct{}

// These return None only because Command requires a result.
var _ = []Command[None]{BeginWrite{}, CompleteBootstrap{}, CompleteReclaim{}, RecordBackup{}, RecordFlushCounters{}, ResolveWrite{}, UpdateSession{}}

// Header carries the inputs of a command that only its proposer knows.
type Header struct {
	Time    Timestamp
	Request RequestID // Zero unless the command serves a request on an NFS session.
	// Waited is how long the operation has been blocked, by a recall or an election.
	// It becomes the duration of the takeover or failover event that the command logs.
	Waited time.Duration
}

// An entry is entryVersion, an opcode, a Header and a command.
const entryVersion = 1

type opcode uint8

// commandTypes is indexed by opcode. Opcodes are stored in the Raft log: never renumber them.
var commandTypes = [...]commandType{
	1: describe[BeginTerm](), 3: describe[CompleteBootstrap](), 4: describe[RaiseClusterVersion](),

	10: describe[Create](), 11: describe[Link](), 12: describe[Remove](), 13: describe[Rename](),
	14: describe[SetAttributes](), 15: describe[ReclaimFile](),

	20: describe[ExchangeID](), 21: describe[CreateSession](), 22: describe[DestroySession](),
	23: describe[DestroyClient](), 24: describe[ExpireClient](), 25: describe[CompleteReclaim](),
	26: describe[UpdateSession](),

	30: describe[OpenFile](), 31: describe[DowngradeOpen](), 32: describe[CloseFile](),
	33: describe[LockRange](), 34: describe[UnlockRange](), 35: describe[FreeStateID](),

	40: describe[GetLayout]().withoutReplay(), 41: describe[CommitLayout](), 42: describe[ReturnLayout](),
	44: describe[RecallLayout]().withoutReplay(),
	45: describe[PrepareWrite]().withoutReplay(), 46: describe[FinishWrite](),
	47: describe[Deallocate](), 48: describe[DeallocateStep]().withoutReplay(),

	50: describe[CreateImage](), 51: describe[ResizeImage](), 52: describe[AttachImage](),
	53: describe[ForgetAttachment](), 54: describe[PinImage](), 55: describe[MoveImage](), 56: describe[WatchFile](),

	60: describe[BeginFence](), 61: describe[ConfirmFence](), 62: describe[RenewKey](),
	63: describe[PutHost](), 64: describe[FenceHost](), 65: describe[RemoveHost](),

	70: describe[AddUnit](), 71: describe[ActivateUnit](), 72: describe[SuspendUnit](),
	73: describe[QuarantineUnit](), 74: describe[LiftQuarantine](), 75: describe[RemoveUnit](),
	76: describe[RecordFlushCounters](), 77: describe[MarkZeroed](),

	80: describe[AddReplica](), 81: describe[RemoveReplica](), 82: describe[SetMirrorState](),

	90: describe[DrainUnit](), 91: describe[BeginRelocation](), 92: describe[EndRelocation](),

	100: describe[OpenAttachment]().since(base.ClusterVersion2), 101: describe[TakeImage]().since(base.ClusterVersion2),
	102: describe[ReleaseAttachment]().since(base.ClusterVersion2), 103: describe[RevokeExpiredDestinations]().since(base.ClusterVersion2),
	104: describe[RevokeAttachments]().since(base.ClusterVersion2),
	105: describe[RecordHandoff]().since(base.ClusterVersion2), 106: describe[RefuseDestination]().since(base.ClusterVersion2),
	107: describe[StartDestination]().since(base.ClusterVersion2), 250: describe[RecordRun]().since(base.ClusterVersion5),
	108: describe[RecordGuestSize]().since(base.ClusterVersion6), 109: describe[RecordGuestDisks]().since(base.ClusterVersion7),
	110: describe[AllowRestore]().since(base.ClusterVersion7), 111: describe[UseRestorePermission]().since(base.ClusterVersion7),

	130: describe[SetMarkWindow]().since(base.ClusterVersion2),

	120: describe[AssignHistory]().since(base.ClusterVersion2), 121: describe[RecordDisks]().since(base.ClusterVersion2),
	122: describe[AcknowledgeDisk]().since(base.ClusterVersion2),

	160: describe[StartArchive]().since(base.ClusterVersion7), 161: describe[SetArchiveMember]().since(base.ClusterVersion7),
	162: describe[ReserveArchiveArea]().since(base.ClusterVersion7), 163: describe[ReleaseArchiveAreas]().since(base.ClusterVersion7),

	164: describe[RecordReceipts]().since(base.ClusterVersion7), 165: describe[TrustReplica]().since(base.ClusterVersion7),
	166: describe[ConfirmUnitAddition]().since(base.ClusterVersion7),

	140: describe[RecordBackup]().since(base.ClusterVersion2),

	230: describe[PrepareUnitRemoval]().since(base.ClusterVersion3), 231: describe[LeaveLostHome]().since(base.ClusterVersion3),
	232: describe[AgeBackups]().since(base.ClusterVersion3),
	233: describe[MarkReplicaSetsUnverified]().since(base.ClusterVersion3), 234: describe[VerifyReplicaSet]().since(base.ClusterVersion3),
	235: describe[ConfirmRemovalRecord]().since(base.ClusterVersion4), 236: describe[ConfirmFrees]().since(base.ClusterVersion5),

	175: describe[AdvanceSlot]().since(base.ClusterVersion2), 176: describe[CreateImageForHost]().since(base.ClusterVersion2),

	190: describe[SetUnitCredentials]().since(base.ClusterVersion2), 254: describe[SetReplicaAddresses]().since(base.ClusterVersion3),
	225: describe[RecordUnitStamp]().since(base.ClusterVersion3),

	205: describe[ReportSecondMachine]().since(base.ClusterVersion2),

	210: describe[RevokeFileState]().since(base.ClusterVersion3), 211: describe[ReserveInitiator]().since(base.ClusterVersion3),

	212: describe[BeginWrite]().withoutReplay().since(base.ClusterVersion5), 213: describe[ResolveWrite]().since(base.ClusterVersion5),

	243: describe[SetRetentionID]().since(base.ClusterVersion3), 244: describe[RestoreClaims]().since(base.ClusterVersion5),

	226: describe[BeginAppend]().since(base.ClusterVersion3), 227: describe[AbandonAppend]().since(base.ClusterVersion3),
	228: describe[CleanTail]().since(base.ClusterVersion3), 229: describe[FinishTruncation]().since(base.ClusterVersion3),
}

var opcodesByType = func() map[reflect.Type]opcode {
	opcodes := make(map[reflect.Type]opcode)
	for index, description := range commandTypes {
		opcodes[description.goType] = opcode(index)
	}
	return opcodes
}()

// commandType erases the result type of a command.
type commandType struct {
	goType  reflect.Type
	version base.ClusterVersion // The first that enables it.
	execute func(s *State, body []byte) (any, error)
	// decodeResult is nil if a retry executes the command again.
	decodeResult func(encoded []byte) (any, error)
}

func describe[C Command[R], R any]() commandType {
	return commandType{
		goType: reflect.TypeFor[C](),
		execute: func(s *State, body []byte) (any, error) {
			var command C
			if _, err := codec.Decode(body, &command); err != nil {
				return nil, fmt.Errorf("%w: %w", ErrUnknownFormat, err)
			}
			return command.apply(s)
		},
		decodeResult: func(encoded []byte) (any, error) {
			var result R
			_, err := codec.Decode(encoded, &result)
			return result, err
		},
	}
}

// withoutReplay marks a command that is safe to repeat, and whose old result
// is not safe to use: the extents in it may belong to another file by now.
func (t commandType) withoutReplay() commandType {
	t.decodeResult = nil
	return t
}

// since marks a command that servers before version cannot decode.
func (t commandType) since(version base.ClusterVersion) commandType {
	t.version = version
	return t
}

func getOpcode(command any) opcode {
	code, found := opcodesByType[reflect.TypeOf(command)]
	if !found {
		panic(fmt.Sprintf("metadata: command type %T has no opcode", command))
	}
	return code
}

// Encode returns the log entry for command, which must be passed by value.
func Encode[R any](header Header, command Command[R]) []byte {
	entry := append(make([]byte, 0, 128), entryVersion, byte(getOpcode(command)))
	return codec.Append(codec.Append(entry, &header), &command)
}

// Apply executes a committed log entry. On success the result
// has the command's result type. On failure the state is unchanged.
func (s *State) Apply(entry []byte) (any, error) {
	code, header, body, err := decodeEntry(entry)
	if err != nil {
		return nil, err
	}
	s.now, s.waited, s.requiredChange = header.Time, header.Waited, requiredChange{}
	savedCounters := s.last
	result, err := s.executeContained(header.Request, code, body)
	if err != nil {
		s.undo.Rollback()
		s.last = savedCounters
		return nil, err
	}
	s.undo.Commit()
	s.advanceArchive(entry)
	return result, nil
}

// executeContained turns a panic into ErrInternal. A command is deterministic, so
// it would otherwise stop every server, and again at each replay of the log.
func (s *State) executeContained(request RequestID, code opcode, body []byte) (result any, err error) {
	defer func() {
		s.requestingHost, s.requestingClient, s.request = "", 0, RequestID{}
		if cause := recover(); cause != nil {
			result, err = nil, fmt.Errorf("%w %s: %v\n%s", ErrInternal, commandTypes[code].goType.Name(), cause, debug.Stack())
		}
	}()
	return s.executeOnce(request, code, body)
}

func decodeEntry(entry []byte) (code opcode, header Header, body []byte, err error) {
	if len(entry) < 2 || entry[0] != entryVersion || int(entry[1]) >= len(commandTypes) || commandTypes[entry[1]].execute == nil {
		return 0, header, nil, fmt.Errorf("%w: entry starts with %x", ErrUnknownFormat, entry[:min(len(entry), 2)])
	}
	if body, err = codec.Decode(entry[2:], &header); err != nil {
		return 0, header, nil, fmt.Errorf("%w: %w", ErrUnknownFormat, err)
	}
	return opcode(entry[1]), header, body, nil
}

// Execute encodes command and applies it to a state that is not replicated.
func Execute[R any](s *State, header Header, command Command[R]) (result R, err error) {
	err = s.CheckEnabled(command)
	if err != nil {
		return result, err
	}
	untyped, err := s.Apply(Encode(header, command))
	result, _ = untyped.(R)
	return result, err
}
