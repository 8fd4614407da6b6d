package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// MaxFileCount is the largest number of file descriptors in a message.
	MaxFileCount = 8

	headerSize     = 12
	maxPayloadSize = 4096
)

// Message is one message in either direction.
type Message struct {
	Request Request
	Flags   uint32
	Payload []byte
	// Files are file descriptors. The receiver of a message closes them.
	Files []int
}

// NewMessage returns a message whose payload is the concatenation of parts, which must have fixed sizes.
func NewMessage(request Request, flags uint32, parts ...any) Message {
	message := Message{Request: request, Flags: flags | FlagVersion1}
	for _, part := range parts {
		var err error
		message.Payload, err = binary.Append(message.Payload, binary.LittleEndian, part)
		if err != nil {
			panic(err)
		}
	}
	return message
}

// Decode fills parts, which are pointers or slices, from the start of the payload.
func (message *Message) Decode(parts ...any) error {
	remaining := message.Payload
	for _, part := range parts {
		size, err := binary.Decode(remaining, binary.LittleEndian, part)
		if err != nil {
			return fmt.Errorf("the payload of request %d has only %d bytes: %w", message.Request, len(message.Payload), err)
		}
		remaining = remaining[size:]
	}
	return nil
}

// CloseFiles closes the file descriptors that remain in the message.
func (message *Message) CloseFiles() {
	for _, file := range message.Files {
		_ = unix.Close(file)
	}
	message.Files = nil
}

// WriteMessage sends a message. The caller still owns its files.
func WriteMessage(connection *net.UnixConn, message Message) error {
	encoded := make([]byte, 0, headerSize+len(message.Payload))
	for _, field := range []uint32{uint32(message.Request), message.Flags, uint32(len(message.Payload))} {
		encoded = binary.LittleEndian.AppendUint32(encoded, field)
	}
	encoded = append(encoded, message.Payload...)
	var rights []byte
	if len(message.Files) > 0 {
		rights = unix.UnixRights(message.Files...)
	}
	sentBytes, _, err := connection.WriteMsgUnix(encoded, rights, nil)
	if err == nil && sentBytes < len(encoded) {
		_, err = connection.Write(encoded[sentBytes:])
	}
	return err
}

// ReadMessage receives a message. It returns an error that wraps io.EOF if the peer has closed the connection.
func ReadMessage(connection *net.UnixConn) (message Message, err error) {
	defer func() {
		if err != nil {
			message.CloseFiles()
		}
	}()
	var header [headerSize]byte
	rights := make([]byte, unix.CmsgSpace(4*MaxFileCount))
	headerBytes, rightsBytes, flags, _, err := connection.ReadMsgUnix(header[:], rights)
	if err != nil {
		return message, err
	}
	message.Files, err = ParseFiles(rights[:rightsBytes], flags)
	if err != nil {
		return message, err
	}
	_, err = io.ReadFull(connection, header[headerBytes:])
	if err != nil {
		return message, err
	}
	payloadSize, err := message.decodeHeader(header[:])
	if err != nil {
		return message, err
	}
	message.Payload = make([]byte, payloadSize)
	_, err = io.ReadFull(connection, message.Payload)
	return message, err
}

// ParseFiles returns the descriptors in the control data of a recvmsg with the given result flags, even with an error.
func ParseFiles(rights []byte, flags int) (files []int, err error) {
	controlMessages, err := unix.ParseSocketControlMessage(rights)
	for _, controlMessage := range controlMessages {
		parsed, _ := unix.ParseUnixRights(&controlMessage)
		files = append(files, parsed...)
	}
	if flags&unix.MSG_CTRUNC != 0 {
		err = fmt.Errorf("a message has more than %d file descriptors, or the process has too many open files", MaxFileCount)
	}
	return files, err
}

// ringStateMessageSize is the size of a message whose payload is a RingState.
const ringStateMessageSize = headerSize + 8

// PeekMessage waits for a message and leaves it unread. The result has no files, and has its payload only if that
// has the size of a RingState. It is the zero Message if only ReadMessage can tell more.
func PeekMessage(connection *net.UnixConn) (message Message, err error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return message, err
	}
	encoded, byteCount := make([]byte, ringStateMessageSize), 0
	err = raw.Read(func(socket uintptr) bool {
		var peekError error
		byteCount, _, peekError = unix.Recvfrom(int(socket), encoded, unix.MSG_PEEK)
		return !errors.Is(peekError, unix.EAGAIN)
	})
	if byteCount < headerSize {
		return message, err
	}
	payloadSize, err := message.decodeHeader(encoded)
	if byteCount == len(encoded) && headerSize+payloadSize == ringStateMessageSize {
		message.Payload = encoded[headerSize:]
	}
	return message, err
}

// ConsumePeekedMessage reads a message whose payload PeekMessage has returned. After an error it is still unread.
func ConsumePeekedMessage(connection *net.UnixConn) error {
	_, err := connection.Read(make([]byte, ringStateMessageSize))
	return err
}

func (message *Message) decodeHeader(header []byte) (payloadSize uint32, err error) {
	message.Request = Request(binary.LittleEndian.Uint32(header))
	message.Flags = binary.LittleEndian.Uint32(header[4:])
	payloadSize = binary.LittleEndian.Uint32(header[8:])
	if message.Flags&versionMask != FlagVersion1 || payloadSize > maxPayloadSize {
		err = fmt.Errorf("not a vhost-user message: request %#x has flags %#x and a payload of %d bytes", message.Request, message.Flags, payloadSize)
	}
	return payloadSize, err
}

// NewConnection turns a received file descriptor into a connection. It closes the descriptor.
func NewConnection(descriptor int) (*net.UnixConn, error) {
	file := os.NewFile(uintptr(descriptor), "received socket")
	defer func() { _ = file.Close() }()
	generic, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	connection, isUnix := generic.(*net.UnixConn)
	if !isUnix {
		generic.Close()
		return nil, errors.New("a received file is not a Unix socket")
	}
	return connection, nil
}
