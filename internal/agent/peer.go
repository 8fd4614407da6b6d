package agent

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/agent/guest"
	"github.com/fencefs/fencefs/internal/agent/qemuargs"
)

// maxCommandLineSize bounds what the agent reads of a client that it has not admitted yet.
const maxCommandLineSize = 256 << 10

// systemQEMUPattern matches the names under which distributions install QEMU's system emulator.
var systemQEMUPattern = regexp.MustCompile(`^(qemu-system-.+|qemu-kvm.*|qemu|kvm)$`)

// peer is the process at the other end of a connection.
type peer struct {
	process
	userID uint32
	program
}

// program is what a command line tells about a client. A process can forge it, so
// it selects only among the roles that the client could also declare with a tag.
type program struct {
	isSystemQEMU bool
	channel      guest.Channel // Of the option -incoming.
	hasVhostDisk bool          // A vhost-user-blk device.
	uuid         string        // The value of -uuid, in lower case.
	// mayHaveManyRegions means that its memory may not fit one vhost-user memory table.
	mayHaveManyRegions bool
	hasPrivateMemfd    bool // A memory-backend-memfd with share=off.
}

func getPeerCredentials(conn *net.UnixConn) (credentials *unix.Ucred, err error) {
	socket, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := socket.Control(func(fd uintptr) {
		credentials, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	if err := errors.Join(controlErr, err); err != nil {
		return nil, fmt.Errorf("get SO_PEERCRED: %w", err)
	}
	return credentials, nil
}

func identifyPeer(conn *net.UnixConn) (peer, error) {
	credentials, err := getPeerCredentials(conn)
	if err != nil {
		return peer{}, err
	}
	if credentials.Pid == 0 {
		return peer{}, errors.New("client process is outside the agent's pid namespace; run the agent in the host's")
	}
	p, err := identifyProgram(int(credentials.Pid))
	p.userID = credentials.Uid
	return p, err
}

// identifyProgram leaves userID unset.
func identifyProgram(pid int) (p peer, err error) {
	if p.process, err = identifyProcess(pid); err == nil {
		p.program, err = readProgram(pid)
	}
	return p, err
}

// readCommandLine returns at most one byte more than maxCommandLineSize. It fails for a process that is exiting, whose
// connections outlast its command line. An empty or truncated one would pass a QEMU that loads saved memory for a boot.
func readCommandLine(pid int) (string, error) {
	file, err := os.Open(fmt.Sprintf("/proc/%d/cmdline", pid))
	if err != nil {
		return "", err
	}
	defer func() { _ = file.Close() }()
	commandLine, err := io.ReadAll(io.LimitReader(file, maxCommandLineSize+1))
	if err != nil {
		return "", err
	}
	if _, err = file.ReadAt(make([]byte, 1), 0); err != nil {
		return "", fmt.Errorf("pid %d is exiting: read its command line: %w", pid, err)
	}
	return string(commandLine), nil
}

func readProgram(pid int) (program, error) {
	commandLine, err := readCommandLine(pid)
	result := classifyProgram(strings.Split(commandLine, "\x00"))
	if result.isSystemQEMU && len(commandLine) > maxCommandLineSize {
		return result, fmt.Errorf("the command line of pid %d exceeds %d bytes", pid, maxCommandLineSize)
	}
	return result, err
}

// classifyProgram interprets an argument vector, which has at least one element.
func classifyProgram(arguments []string) (p program) {
	p.isSystemQEMU = systemQEMUPattern.MatchString(filepath.Base(arguments[0]))
	p.hasPrivateMemfd = qemuargs.HasPrivateMemfd(arguments) // QEMU may have another name.
	if !p.isSystemQEMU {
		return p
	}
	p.mayHaveManyRegions = qemuargs.MayHaveManyRegions(arguments)
	for index, argument := range arguments[:len(arguments)-1] {
		switch value := strings.ToLower(arguments[index+1]); argument { // QEMU accepts one or two hyphens.
		case "-incoming", "--incoming":
			if p.channel = guest.ChannelStream; qemuargs.IsLiveChannel(value) {
				p.channel = guest.ChannelLive
			}
		case "-device", "--device":
			p.hasVhostDisk = p.hasVhostDisk || strings.Contains(value, "vhost-user-blk")
		case "-uuid", "--uuid":
			if uuidPattern.MatchString(value) {
				p.uuid = value
			}
		}
	}
	return p
}

// isPrivileged reports whether the peer could use the socket of all images on any host.
func (p peer) isPrivileged() bool { return p.userID == 0 || int(p.userID) == os.Geteuid() }
