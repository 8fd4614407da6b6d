package libvirt

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// WatchCommandName is the subcommand of 'fencefs agent' that calls RunSaveWatch.
	WatchCommandName = "watch-saves"

	watchSocketPath = "/run/libvirt/fencefs-saves.sock"
	// A reply may follow the hashing of several saves.
	watchTimeout = 30 * time.Second
)

// The files that RunSaveWatch inherits.
const (
	listenerDescriptor = iota + 3
	eventsDescriptor
)

// saveWatch records the managed saves that libvirt itself writes, which its hook cannot tell from a file that was put
// there before a save to another path. fanotify names the process of each access. A save that it has missed is refused.
type saveWatch struct {
	mutex  sync.Mutex
	byFile map[string]*WatchedDomain
}

// WatchedDomain is one run of a domain.
type WatchedDomain struct {
	Name, UUID string
	PID        int // That of QEMU.
	digest     string
	// isEdited means that libvirt has read the file, as it does to edit a save, and never to write one.
	isEdited bool
}

// Begin forgets the earlier runs of d.
func (w *saveWatch) Begin(d WatchedDomain, _ *bool) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.readEventsLocked()
	w.byFile[d.Name+saveSuffix] = &d
	return unix.FanotifyMark(eventsDescriptor, unix.FAN_MARK_ADD, unix.FAN_MODIFY|unix.FAN_ACCESS|unix.FAN_EVENT_ON_CHILD, unix.AT_FDCWD, managedSaveDirectory)
}

// GetDigest identifies the managed save that libvirt has written since Begin, if any.
func (w *saveWatch) GetDigest(d WatchedDomain, digest *string) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.readEventsLocked()
	if watched := w.byFile[d.Name+saveSuffix]; watched != nil && watched.PID == d.PID && !watched.isEdited {
		*digest = watched.digest
	}
	return nil
}

func (w *saveWatch) readEventsLocked() {
	libvirtPID, _ := readPID("driver")
	var event unix.FanotifyEventMetadata
	for buffer := make([]byte, binary.Size(event)); ; {
		if _, err := unix.Read(eventsDescriptor, buffer); err != nil {
			return
		}
		_, _ = binary.Decode(buffer, binary.NativeEndian, &event) // The sizes are equal.
		path, _ := os.Readlink("/proc/self/fd/" + strconv.Itoa(int(event.Fd)))
		_ = unix.Close(int(event.Fd))
		switch d := w.byFile[filepath.Base(path)]; {
		case d == nil || int(event.Pid) != libvirtPID:
		case event.Mask&unix.FAN_ACCESS != 0:
			d.isEdited = true
		case !isSaving(domain{Name: d.Name}): // A snapshot of memory has the same format.
			d.digest = ""
		default: // libvirt truncates the file first, and completes its header last.
			d.digest, _ = findManagedDigest(domain{Name: d.Name, UUID: d.UUID})
			d.isEdited = d.isEdited && d.digest != ""
		}
	}
}

// RunSaveWatch serves the hook until the host shuts down.
func RunSaveWatch() error {
	w, server := &saveWatch{byFile: map[string]*WatchedDomain{}}, rpc.NewServer()
	listener, err := net.FileListener(os.NewFile(listenerDescriptor, watchSocketPath))
	if err = errors.Join(err, server.RegisterName("Watch", w)); err != nil {
		return err
	}
	go server.Accept(listener)
	for err == nil || errors.Is(err, unix.EINTR) {
		_, err = unix.Poll([]unix.PollFd{{Fd: eventsDescriptor, Events: unix.POLLIN}}, -1)
		w.mutex.Lock()
		w.readEventsLocked()
		w.mutex.Unlock()
	}
	return err
}

// callSaveWatch calls a method of the host's saveWatch for d.
func callSaveWatch(method string, d domain, reply any) error {
	pid, err := readPID(d.Name)
	if err != nil {
		return err
	}
	connection, err := dialSaveWatch()
	if err != nil {
		return fmt.Errorf("start 'fencefs agent %s': %w", WatchCommandName, err)
	}
	_ = connection.SetDeadline(time.Now().Add(watchTimeout))
	client := rpc.NewClient(connection)
	return errors.Join(client.Call("Watch."+method, WatchedDomain{Name: d.Name, UUID: d.UUID, PID: pid}, reply), client.Close())
}

// dialSaveWatch starts the process unless it runs. A lock of the socket's directory excludes the hooks of other domains.
func dialSaveWatch() (net.Conn, error) {
	directory, err := os.Open(filepath.Dir(watchSocketPath))
	if err != nil {
		return nil, err
	}
	defer func() { _ = directory.Close() }()
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX); err != nil {
		return nil, err
	}
	if connection, err := net.Dial("unix", watchSocketPath); err == nil {
		return connection, nil
	}
	events, err := unix.FanotifyInit(unix.FAN_CLOEXEC|unix.FAN_NONBLOCK|unix.FAN_UNLIMITED_QUEUE, unix.O_RDONLY|unix.O_LARGEFILE)
	if err != nil {
		return nil, os.NewSyscallError("fanotify_init", err)
	}
	_ = os.Remove(watchSocketPath) // It may not exist.
	unix.Umask(0o077)
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: watchSocketPath})
	if err != nil {
		return nil, err
	}
	listenerFile, err := listener.File()
	if err != nil {
		return nil, err
	}
	command := exec.Command("/proc/self/exe", "agent", WatchCommandName)
	command.Args[0], command.Dir, command.SysProcAttr = os.Args[0], "/", &syscall.SysProcAttr{Setsid: true}
	command.ExtraFiles = []*os.File{listenerFile, os.NewFile(uintptr(events), "fanotify")}
	if err := command.Start(); err != nil {
		return nil, err
	}
	return net.Dial("unix", watchSocketPath)
}

// readPID returns the pid of a domain's QEMU or, for the name "driver", of libvirt.
func readPID(name string) (int, error) {
	text, err := os.ReadFile(filepath.Join(stateDirectory, name+".pid"))
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(strings.TrimSpace(string(text)))
}
