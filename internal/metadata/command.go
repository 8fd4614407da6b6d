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
	// AdminRequest is zero unless the command is the effect of an operator's request with an idempotency key.
	AdminRequest AdminRequest `since:"8"`
}

// An entry is entryVersion, an opcode, a Header and a command.
const entryVersion = 1

type opcode uint8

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
	traits  Traits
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

func (t commandType) with(traits Traits) commandType {
	t.traits = traits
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
	s.now, s.waited, s.requiredChange, s.unitChanges = header.Time, header.Waited, requiredChange{}, UnitChanges{}
	savedCounters := s.last
	result, err := s.executeContained(header.Request, code, body)
	if err != nil {
		s.undo.Rollback()
		s.last = savedCounters
		return nil, err
	}
	s.recordAdminRequest(header.AdminRequest)
	s.undo.Commit()
	s.advanceArchive(entry)
	s.unitChanges.AffectsAll = s.unitChanges.AffectsAll || s.last.affectsAllUnits(savedCounters)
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
