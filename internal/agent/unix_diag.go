package agent

import (
	"encoding/binary"
	"errors"
	"math"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// These come from linux/unix_diag.h. See sock_diag(7).
const (
	unixDiagShowPeer      = 0x4
	unixDiagAttributePeer = 2
	unixDiagNoCookie      = math.MaxUint64
	unixDiagMaxReplySize  = 256
)

type unixDiagRequest struct {
	Header           unix.NlMsghdr
	Family, Protocol uint8
	_                uint16
	States, Inode    uint32
	Show             uint32
	Cookie           [2]uint32
}

// unixDiagReply is a unix_diag_msg, and the attribute that unixDiagShowPeer puts first.
type unixDiagReply struct {
	_         uint32
	Inode     uint32
	Cookie    [2]uint32
	Attribute unix.RtAttr
	PeerInode uint32
}

// unixSocketID identifies a Unix socket in this network namespace. A cookie is never reused within a boot.
type unixSocketID struct {
	Inode  uint32 `json:"inode"`
	Cookie uint64 `json:"cookie"`
}

// identifyPeerSocket returns the other end of a connected socket.
func identifyPeerSocket(descriptor int) (unixSocketID, error) {
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil {
		return unixSocketID{}, os.NewSyscallError("fstat", err)
	}
	reply, err := queryUnixSocket(unixSocketID{uint32(status.Ino), unixDiagNoCookie})
	if err == nil && reply.Attribute.Type != unixDiagAttributePeer {
		err = unix.ENOTCONN
	}
	if err == nil {
		reply, err = queryUnixSocket(unixSocketID{reply.PeerInode, unixDiagNoCookie})
	}
	return unixSocketID{reply.Inode, uint64(reply.Cookie[1])<<32 | uint64(reply.Cookie[0])}, err
}

// exists is false once the kernel reports that no process has a descriptor of the socket.
func (id unixSocketID) exists() bool {
	_, err := queryUnixSocket(id)
	return !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ESTALE)
}

func queryUnixSocket(id unixSocketID) (reply unixDiagReply, err error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return reply, os.NewSyscallError("socket", err)
	}
	defer func() { _ = unix.Close(descriptor) }()
	request := unixDiagRequest{Family: unix.AF_UNIX, Inode: id.Inode, Show: unixDiagShowPeer, Cookie: [2]uint32{uint32(id.Cookie), uint32(id.Cookie >> 32)}}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	encoded, _ := binary.Append(nil, binary.NativeEndian, request) // Its size is fixed.
	if _, err := unix.Write(descriptor, encoded); err != nil {
		return reply, os.NewSyscallError("write", err)
	}
	buffer := make([]byte, unixDiagMaxReplySize)
	if _, err := unix.Read(descriptor, buffer); err != nil { // The kernel has queued its reply during the write.
		return reply, os.NewSyscallError("read", err)
	}
	var header unix.NlMsghdr
	headerSize, headerError := binary.Decode(buffer, binary.NativeEndian, &header)
	if header.Type == unix.NLMSG_ERROR {
		return reply, os.NewSyscallError("sock_diag", syscall.Errno(-int32(binary.NativeEndian.Uint32(buffer[headerSize:]))))
	}
	_, err = binary.Decode(buffer[headerSize:], binary.NativeEndian, &reply)
	return reply, errors.Join(headerError, err)
}
