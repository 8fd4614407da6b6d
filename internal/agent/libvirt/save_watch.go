package libvirt

import (
	"cmp"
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
//
// The events may be read arbitrarily late, so no decision uses libvirt's present state. Each version of a
// domain's state file is a new inode, which its event keeps open, and one queue orders the jobs and the writes.
type saveWatch struct {
	mutex  sync.Mutex
	byName map[string]*WatchedDomain
}

// WatchedDomain is one run of a domain.
type WatchedDomain struct {
	Name, UUID string
	PID        int // That of QEMU.
	save       saveJob
	// isEdited means that libvirt has read the file, as it does to edit a save, and never to write one.
	isEdited bool
}

// saveJob is what the events have shown since the domain's job has last become a save, or ceased to be one.
type saveJob struct {
	isRunning bool
	digest    string
	// helperPID is the first process other than libvirt that has written the file, which its I/O helper is. A close is no
	// write: fanotify attributes it to the last process with that descriptor, which may be any child of libvirt.
	helperPID      int
	hasOtherWriter bool
}

// Begin forgets the earlier runs of d.
func (w *saveWatch) Begin(d WatchedDomain, _ *bool) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.readEventsLocked()
	w.byName[d.Name] = &d
	const mask = unix.FAN_MODIFY | unix.FAN_EVENT_ON_CHILD
	return errors.Join(
		unix.FanotifyMark(eventsDescriptor, unix.FAN_MARK_ADD, mask, unix.AT_FDCWD, stateDirectory),
		unix.FanotifyMark(eventsDescriptor, unix.FAN_MARK_ADD, mask|unix.FAN_ACCESS, unix.AT_FDCWD, managedSaveDirectory),
	)
}

// GetDigest identifies the managed save that libvirt has written in its present job, if any.
func (w *saveWatch) GetDigest(d WatchedDomain, digest *string) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.readEventsLocked()
	if watched := w.byName[d.Name]; watched != nil && watched.PID == d.PID && !watched.isEdited && !watched.save.hasOtherWriter {
		*digest = watched.save.digest
	}
	return nil
}

func (w *saveWatch) readEventsLocked() {
	libvirtPID, _ := readPID("driver")
	var event unix.FanotifyEventMetadata
	for buffer := make([]byte, binary.Size(event)); ; {
		if _, err := unix.Read(eventsDescriptor, buffer); errors.Is(err, unix.EAGAIN) {
			return
		} else if err != nil { // The kernel drops an event whose file it cannot open.
			for _, d := range w.byName {
				d.save = saveJob{}
			}
			return
		}
		_, _ = binary.Decode(buffer, binary.NativeEndian, &event) // The sizes are equal.
		w.applyEvent(event.Mask, "/proc/self/fd/"+strconv.Itoa(int(event.Fd)), int(event.Pid), libvirtPID)
		_ = unix.Close(int(event.Fd))
	}
}

// applyEvent handles the accesses in mask, by the process pid, to the file that link opens, whatever is at its path by now.
func (w *saveWatch) applyEvent(mask uint64, link string, pid, libvirtPID int) {
	isByLibvirt := pid == libvirtPID
	path, _ := os.Readlink(link)
	fileName := filepath.Base(path)
	// libvirt writes NAME.xml.new, and renames it over the previous version.
	if name, isState := strings.CutSuffix(strings.TrimSuffix(strings.TrimSuffix(fileName, " (deleted)"), ".new"), stateSuffix); isState {
		if d := w.byName[name]; d != nil && isByLibvirt && mask&unix.FAN_MODIFY != 0 {
			if isSave, err := hasSaveJob(link); err == nil && isSave != d.save.isRunning { // Another event follows a partial write.
				d.save = saveJob{isRunning: isSave}
			}
		}
		return
	}
	name, isSave := strings.CutSuffix(fileName, saveSuffix)
	switch d := w.byName[name]; {
	case d == nil || !isSave:
	case !isByLibvirt && mask&unix.FAN_MODIFY != 0:
		d.save.helperPID = cmp.Or(d.save.helperPID, pid)
		d.save.hasOtherWriter = d.save.hasOtherWriter || pid != d.save.helperPID || pid == 0 // That is any process of another pid namespace.
	case !isByLibvirt:
	case mask&unix.FAN_ACCESS != 0:
		d.isEdited = true
	case mask&unix.FAN_MODIFY != 0 && d.save.isRunning: // A snapshot of memory has the same format, but another job.
		// libvirt truncates the file first, and completes its header last.
		d.save.digest, _ = computeSaveDigest(link, d.UUID)
		d.isEdited = d.isEdited && d.save.digest != ""
	}
}

// RunSaveWatch serves the hook until the host shuts down.
func RunSaveWatch() error {
	w, server := &saveWatch{byName: map[string]*WatchedDomain{}}, rpc.NewServer()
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
	events, err := unix.FanotifyInit(unix.FAN_CLOEXEC|unix.FAN_NONBLOCK|unix.FAN_UNLIMITED_QUEUE, unix.O_RDONLY|unix.O_LARGEFILE|unix.O_NONBLOCK)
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
