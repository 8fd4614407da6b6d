package keeper

import (
	"encoding/json"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
)

// A keeper of any release holds only a few files for a connection. One of them can be a socket whose unread packets carry more.

const (
	// messagesPerPacket keeps a packet within the kernel's SCM_MAX_FD of 253.
	messagesPerPacket = 253 / protocol.MaxFileCount
	maxPacketSize     = 256 << 10
	// sendBufferSize fits the settings of 256 rings.
	sendBufferSize = 1 << 20
)

// packedMessage is a protocol.Message in a packet.
type packedMessage struct {
	Request   protocol.Request `json:"r"`
	Payload   []byte           `json:"p"`
	FileCount int              `json:"f,omitempty"`
}

// PackMessages returns a socket that holds messages and duplicates of their files.
func PackMessages(messages []protocol.Message) (socket int, err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return -1, os.NewSyscallError("socketpair", err)
	}
	defer func() { _ = unix.Close(pair[1]) }()
	err = unix.SetsockoptInt(pair[1], unix.SOL_SOCKET, unix.SO_SNDBUF, sendBufferSize)
	for chunk := range slices.Chunk(messages, messagesPerPacket) {
		var packed []packedMessage
		var files []int
		for _, message := range chunk {
			packed, files = append(packed, packedMessage{message.Request, message.Payload, len(message.Files)}), append(files, message.Files...)
		}
		packet, _ := json.Marshal(packed) // The type can be encoded.
		if err == nil {
			err = os.NewSyscallError("sendmsg", unix.Sendmsg(pair[1], packet, unix.UnixRights(files...), nil, 0))
		}
	}
	if err != nil {
		return -1, errors.Join(err, unix.Close(pair[0]))
	}
	return pair[0], nil
}

// HasPackedMessages tells a result of PackMessages from a connection.
func HasPackedMessages(socket int) bool {
	socketType, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_TYPE)
	return socketType == unix.SOCK_SEQPACKET
}

// UnpackMessages closes a result of PackMessages, but leaves its packets unread for another process.
// The caller closes the files of messages, even after an error.
func UnpackMessages(socket int) (messages []protocol.Message, err error) {
	defer func() { _ = unix.Close(socket) }()
	err = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_PEEK_OFF, 0)
	for err == nil {
		var chunk []protocol.Message
		chunk, err = peekPacket(socket)
		if len(chunk) == 0 {
			break
		}
		messages = append(messages, chunk...)
	}
	return messages, err
}

func peekPacket(socket int) (messages []protocol.Message, err error) {
	packet, rights := make([]byte, maxPacketSize), make([]byte, unix.CmsgSpace(4*messagesPerPacket*protocol.MaxFileCount))
	packetSize, rightsSize, flags, _, err := unix.Recvmsg(socket, packet, rights, unix.MSG_PEEK|unix.MSG_CMSG_CLOEXEC)
	if err != nil || packetSize == 0 {
		return nil, os.NewSyscallError("recvmsg", err)
	}
	var unassigned protocol.Message
	defer unassigned.CloseFiles()
	unassigned.Files, err = protocol.ParseFiles(rights[:rightsSize], flags)
	var packed []packedMessage
	if err == nil {
		err = json.Unmarshal(packet[:packetSize], &packed)
	}
	for _, message := range packed {
		messages = append(messages, protocol.Message{Request: message.Request, Payload: message.Payload, Files: unassigned.Files[:message.FileCount]})
		unassigned.Files = unassigned.Files[message.FileCount:]
	}
	return messages, err
}
