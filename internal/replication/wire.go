package replication

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/fencefs/fencefs/internal/base"
)

// A connection carries frames from the server that dialed it: a type byte, a
// big-endian 32-bit length, and the payload. The first is a hello, which is
// repeated when the sender's history changes. Raft messages are protocol buffers,
// and the other payloads are JSON. The accepting server sends only keepalive bytes.
const (
	wireVersion     = 1
	frameHeaderSize = 5
	maxFrameSize    = 2 * MaxCommandSize
)

type frameType byte

const (
	frameHello frameType = iota + 1
	frameRaft
	frameRecoveryRequest
	frameRecoveryReply
	frameStampedRaft // A Stamp as big-endian 64-bit numbers, and then the payload of a frameRaft.
	frameComparison
)

type hello struct {
	Version int `json:"version"`
	// RaftAddress lets a server answer a member that its own log does not list yet.
	RaftAddress string `json:"raft_address"`
	// SupportedVersion is the highest cluster version of the sender's release.
	SupportedVersion base.ClusterVersion `json:"supported_version"`
	// History is the Message.History of the messages that follow.
	History base.History `json:"history,omitzero"`
	DiskID  base.DiskID  `json:"disk_id,omitempty"`
	// Warnings are those of Node.SetWarnings.
	Warnings []string `json:"warnings,omitempty"`
	// SnapshotSize, if not 0, announces one snapshot message followed by its file.
	SnapshotSize int64 `json:"snapshot_size,omitempty"`
}

func writeFrame(writer io.Writer, kind frameType, value any) (err error) {
	var payload []byte
	switch value := value.(type) {
	case proto.Message:
		payload, err = proto.Marshal(value)
	case Message:
		payload, _ = binary.Append(nil, binary.BigEndian, &value.Stamp) // Its size is fixed.
		payload, err = proto.MarshalOptions{}.MarshalAppend(payload, value.Raft)
	default:
		payload, err = json.Marshal(value)
	}
	if err == nil {
		_, err = writer.Write(binary.BigEndian.AppendUint32([]byte{byte(kind)}, uint32(len(payload))))
	}
	if err == nil {
		_, err = writer.Write(payload)
	}
	return err
}

func readFrame(reader io.Reader) (frameType, []byte, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return 0, nil, err
	}
	size := binary.BigEndian.Uint32(header[1:])
	if size > maxFrameSize {
		return 0, nil, fmt.Errorf("frame size %d exceeds %d bytes", size, maxFrameSize)
	}
	payload := make([]byte, size)
	_, err := io.ReadFull(reader, payload)
	return frameType(header[0]), payload, err
}

func readHello(reader io.Reader) (greeting hello, err error) {
	kind, payload, err := readFrame(reader)
	if err == nil && kind == frameHello {
		err = json.Unmarshal(payload, &greeting)
	}
	if err == nil && greeting.Version != wireVersion {
		err = fmt.Errorf("protocol version is %d, but this release speaks version %d", greeting.Version, wireVersion)
	}
	return greeting, err
}

func writeMessage(writer io.Writer, message Message) error {
	switch {
	case message.RecoveryRequest != nil:
		return writeFrame(writer, frameRecoveryRequest, message.RecoveryRequest)
	case message.RecoveryReply != nil:
		return writeFrame(writer, frameRecoveryReply, message.RecoveryReply)
	case message.Comparison != nil:
		return writeFrame(writer, frameComparison, message.Comparison)
	case message.Stamp != Stamp{}:
		return writeFrame(writer, frameStampedRaft, message)
	default:
		return writeFrame(writer, frameRaft, message.Raft)
	}
}

// readMessage reads a message from sender, whom TLS has authenticated. A repeated hello replaces greeting.
func readMessage(reader io.Reader, greeting *hello, sender, recipient MemberID) (Message, error) {
	kind, payload, err := readFrame(reader)
	if err == nil && kind == frameHello {
		*greeting = hello{}
		err = json.Unmarshal(payload, greeting)
		if err == nil {
			kind, payload, err = readFrame(reader)
		}
	}
	message := Message{From: sender, To: recipient, History: greeting.History, IsOutdated: greeting.SupportedVersion < base.MinClusterVersion}
	switch {
	case err != nil:
	case kind == frameRecoveryRequest:
		message.RecoveryRequest = new(RecoveryRequest)
		err = json.Unmarshal(payload, message.RecoveryRequest)
	case kind == frameRecoveryReply:
		message.RecoveryReply = new(RecoveryReply)
		err = json.Unmarshal(payload, message.RecoveryReply)
	case kind == frameComparison:
		message.Comparison = new(Comparison)
		err = json.Unmarshal(payload, message.Comparison)
	case kind == frameStampedRaft:
		var stampSize int
		stampSize, err = binary.Decode(payload, binary.BigEndian, &message.Stamp)
		if err == nil {
			message.Raft, err = decodeRaftMessage(payload[stampSize:], sender)
		}
	case kind == frameRaft:
		message.Raft, err = decodeRaftMessage(payload, sender)
	default:
		err = fmt.Errorf("unexpected frame type %d", kind)
	}
	return message, err
}

func decodeRaftMessage(payload []byte, sender MemberID) (*pb.Message, error) {
	message := new(pb.Message)
	if err := proto.Unmarshal(payload, message); err != nil {
		return nil, err
	}
	// A message without a term is a local request, such as a proposal.
	if MemberID(message.GetFrom()) != sender || message.GetTerm() == 0 || raft.IsLocalMsg(message.GetType()) {
		return nil, fmt.Errorf("member %d may not send %s from member %d in term %d", sender, message.GetType(), message.GetFrom(), message.GetTerm())
	}
	return message, nil
}
