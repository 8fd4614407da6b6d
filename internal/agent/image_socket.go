package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os/user"
	"strconv"
	"strings"
	"sync/atomic"
)

// Protocol is what a socket speaks.
type Protocol string

// The protocols. The socket for all images speaks NBD.
const (
	ProtocolNBD       Protocol = ""
	ProtocolVhostUser Protocol = "vhost-user"
)

// Socket describes a socket that serves one image.
type Socket struct {
	Image    string   `json:"image"`
	Protocol Protocol `json:"protocol,omitempty"`
	Role     Role     `json:"role,omitempty"`
	// Domain is the UUID of the libvirt domain whose QEMU alone may connect, if any.
	Domain string `json:"domain,omitempty"`
	// UserID may connect. Without it, the first member of the agent's group that connects becomes that user.
	UserID *uint32 `json:"user_id,omitempty"`
	// Path may be empty in a request, for the default.
	Path string `json:"path"`
}

// NewSocket describes the socket for a client that asks for exportName.
func NewSocket(exportName string, isReadOnly bool) Socket {
	image, tag, _ := strings.Cut(exportName, tagSeparator)
	if isReadOnly || RoleReadOnly.isDeclaredBy(tag) {
		return Socket{Image: image, Role: RoleReadOnly}
	}
	return Socket{Image: image}
}

// LookUpUserID returns the value of Socket.UserID for the name or the number of a user.
func LookUpUserID(nameOrNumber string) (*uint32, error) {
	number := nameOrNumber
	if account, err := user.Lookup(nameOrNumber); err == nil {
		number = account.Uid
	}
	id, err := strconv.ParseUint(strings.TrimPrefix(number, "+"), 10, 32) // As for chown and libvirt, a plus sign marks a number.
	if err != nil {
		return nil, fmt.Errorf("%q is neither the name of a user nor a uid", nameOrNumber)
	}
	return new(uint32(id)), nil
}

func (s Socket) getMode() fs.FileMode {
	if s.UserID != nil {
		return socketModeAll
	}
	return socketModeGroup
}

type socketRecord struct {
	Socket
	BootID string `json:"boot_id"`
	// ImageID keeps the socket from serving a later image of the same name.
	ImageID uint64 `json:"image_id"`
	// DomainProcess is the QEMU of Domain, once it has connected. The QEMUs of libvirt share one user.
	DomainProcess *process `json:"domain_process,omitempty"`
}

func (r socketRecord) getStoreKey() string { return r.Path }

// imageSocket is a listening Socket.
type imageSocket struct {
	// Constant.
	Socket
	imageID  uint64
	table    *socketTable
	listener *net.UnixListener

	connectionCount atomic.Int64
	record          socketRecord // Guarded by table.mutex.
}

func (s *imageSocket) isDetached() bool { return s.table.findSocket(s.Path) != s }

// checkImage fails unless imageID is that of the image for which s was created.
func (s *imageSocket) checkImage(imageID uint64) error {
	if imageID != s.imageID {
		return fmt.Errorf("image %q has been replaced since this socket was attached; run 'fencefs agent attach' again", s.Image)
	}
	return nil
}

// checkUser is the part of authorize that needs nothing from the peer's process. The accepting
// goroutine calls it, so that the connections of a refused user cannot accumulate.
func (s *imageSocket) checkUser(conn *net.UnixConn) error {
	credentials, err := getPeerCredentials(conn)
	if err != nil {
		return err
	}
	p := peer{process: process{PID: int(credentials.Pid)}, userID: credentials.Uid}
	if p.isPrivileged() {
		return nil
	}
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	return s.record.checkUser(p)
}

// authorize admits root, the agent's user and the socket's own client. The first client that qualifies becomes that.
func (s *imageSocket) authorize(p peer) error {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	claimed, err := s.record.claim(p)
	switch {
	case s.table.byPath[s.Path] != s:
		return fmt.Errorf("socket %s is detached", s.Path)
	case err != nil && p.isPrivileged():
		return nil
	case err != nil || claimed == s.record:
		return err
	}
	request := s.record
	request.UserID = nil
	// One attach can create two sockets, and the unused one must not stay open to other users.
	for _, other := range s.table.byPath {
		if other != s && other.record.UserID == nil && other.record.satisfies(request) {
			record := other.record
			record.UserID = claimed.UserID
			err = errors.Join(err, other.saveLocked(record))
		}
	}
	if err != nil {
		return err
	}
	return s.saveLocked(claimed)
}

func (s *imageSocket) saveLocked(record socketRecord) error {
	err := s.table.records.save(record)
	if err == nil {
		s.record = record
	}
	return err
}

func (r socketRecord) checkUser(p peer) error {
	if r.UserID != nil && *r.UserID != p.userID {
		return fmt.Errorf("socket %s belongs to uid %d, but pid %d has uid %d", r.Path, *r.UserID, p.PID, p.userID)
	}
	return nil
}

// claim returns r with p as its client, or an error if it has another.
func (r socketRecord) claim(p peer) (socketRecord, error) {
	if err := r.checkUser(p); err != nil {
		return r, err
	}
	if r.Domain != "" && (p.uuid != r.Domain || r.DomainProcess != nil && *r.DomainProcess != p.process) {
		return r, fmt.Errorf("socket %s belongs to the QEMU of domain %s, which pid %d is not", r.Path, r.Domain, p.PID)
	}
	if r.UserID == nil && !p.isPrivileged() {
		r.UserID = &p.userID
	}
	if r.DomainProcess == nil && r.Domain != "" {
		r.DomainProcess = &p.process
	}
	return r, nil
}

// isUsedByOtherDomain reports whether the running QEMU of a domain other than the given one depends on r.
func (r socketRecord) isUsedByOtherDomain(domain string) bool {
	return r.Domain != domain && r.DomainProcess != nil && !r.DomainProcess.hasExited()
}
