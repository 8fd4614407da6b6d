package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// stopTimeout is how long a node has between SIGTERM and SIGKILL.
	stopTimeout     = 5 * time.Second
	maxLogLineBytes = 1024
)

// Role is the fencefs subcommand that a node runs.
type Role string

// The roles of a local cluster.
const (
	RoleServer Role = "server"
	RoleUnit   Role = "unit"
	RoleAgent  Role = "agent"
)

// Node is one daemon. Its exported fields do not change when it restarts.
type Node struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Argv starts the node.
	Argv             []string `json:"argv"`
	ConfigPath       string   `json:"config"`
	LogPath          string   `json:"log"`
	DataDirectory    string   `json:"data_directory"`
	RuntimeDirectory string   `json:"runtime_directory"`
	MetricsURL       string   `json:"metrics_url"`
	// BaseURL is MetricsURL without its path: the root of the health and fault endpoints.
	BaseURL string `json:"-"`

	// Set for a server.
	NFSAddress   string `json:"nfs_address,omitempty"`
	AdminAddress string `json:"admin_address,omitempty"`

	// Set for a unit replica.
	Unit           string `json:"unit,omitempty"`
	ISCSIURL       string `json:"iscsi_url,omitempty"`
	ISCSIAddress   string `json:"-"`
	TargetName     string `json:"-"`
	ControlAddress string `json:"-"`

	// Set for an agent.
	NBDSocket string `json:"nbd_socket,omitempty"`

	cluster    *Cluster
	startMutex sync.Mutex
	process    atomic.Pointer[process] // The most recently started one.
}

// process is one execution of a node.
type process struct {
	*os.Process
	isExitExpected atomic.Bool
	exited         chan struct{}
	exitError      error // Set before exited is closed.
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// getRunningProcess returns nil if the node is not running.
func (n *Node) getRunningProcess() *process {
	if p := n.process.Load(); p != nil && !p.hasExited() {
		return p
	}
	return nil
}

// PID returns the process id, or 0 if the node is not running.
func (n *Node) PID() int {
	if p := n.getRunningProcess(); p != nil {
		return p.Pid
	}
	return 0
}

// Start starts the node unless it is running. It does not wait for readiness.
func (n *Node) Start() (err error) {
	n.startMutex.Lock()
	defer n.startMutex.Unlock()
	if n.getRunningProcess() != nil {
		return nil
	}
	log, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()

	command := exec.Command(n.Argv[0], n.Argv[1:]...)
	command.Stdout, command.Stderr, command.Env = log, log, n.cluster.buildEnvironment(n.Role)
	// In a session of its own, as under a service manager, a daemon gets a
	// scheduler share that does not shrink with the number of client processes.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := StartChild(command); err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	started := &process{Process: command.Process, exited: make(chan struct{})}
	n.process.Store(started)
	go n.reapProcess(command, started)
	return nil
}

func (n *Node) reapProcess(command *exec.Cmd, p *process) {
	_ = command.Wait() // ProcessState has the outcome.
	cause := command.ProcessState.String()
	if command.ProcessState.ExitCode() == 1 { // The daemon's last output is its error.
		tail := bytes.TrimSpace(n.ReadLogTail(maxLogLineBytes))
		cause = string(bytes.TrimPrefix(tail[bytes.LastIndexByte(tail, '\n')+1:], []byte("fencefs: ")))
	}
	p.exitError = fmt.Errorf("%s exited: %s (log: %s)", n.Name, cause, n.LogPath)
	if report := n.cluster.options.OnUnexpectedExit; report != nil && !p.isExitExpected.Load() {
		report(n, p.exitError)
	}
	close(p.exited)
}

// Kill sends SIGKILL and waits for the exit. It has no effect on a node that is not running.
func (n *Node) Kill() { n.terminateProcess(syscall.SIGKILL, stopTimeout) }

// Stop is like Kill, but first lets the node shut down on SIGTERM.
func (n *Node) Stop() { n.StopWithTimeout(stopTimeout) }

// StopWithTimeout is Stop that sends SIGKILL only after timeout.
func (n *Node) StopWithTimeout(timeout time.Duration) { n.terminateProcess(syscall.SIGTERM, timeout) }

func (n *Node) terminateProcess(signal syscall.Signal, timeout time.Duration) {
	p := n.getRunningProcess()
	if p == nil {
		return
	}
	// A signal fails only if the process has already exited.
	p.isExitExpected.Store(true)
	_ = p.Signal(signal)
	_ = p.Signal(syscall.SIGCONT)
	defer time.AfterFunc(timeout, func() { _ = p.Kill() }).Stop()
	<-p.exited
}

// Pause sends SIGSTOP and returns once every thread of the node has stopped.
func (n *Node) Pause() error {
	if err := n.sendSignal(syscall.SIGSTOP); err != nil {
		return err
	}
	return unix.Waitid(unix.P_PID, n.PID(), new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
}

// Resume continues a paused node.
func (n *Node) Resume() error { return n.sendSignal(syscall.SIGCONT) }

func (n *Node) sendSignal(signal syscall.Signal) error {
	p := n.getRunningProcess()
	if p == nil {
		return fmt.Errorf("signal %s: %w", n.Name, os.ErrProcessDone)
	}
	return p.Signal(signal)
}

// ClearRuntimeDirectory discards what a reboot would. The node must not be running.
func (n *Node) ClearRuntimeDirectory() error { return os.RemoveAll(n.RuntimeDirectory) }

// Wipe discards all of the node's state, as a replaced machine would. The node must not be running.
func (n *Node) Wipe() error {
	return errors.Join(os.RemoveAll(n.DataDirectory), n.ClearRuntimeDirectory())
}

// ReadLogTail returns at most the last maxBytes of the node's log.
func (n *Node) ReadLogTail(maxBytes int) []byte {
	log, err := os.ReadFile(n.LogPath)
	if err != nil {
		return []byte(err.Error())
	}
	return log[max(0, len(log)-maxBytes):]
}

// WaitUntilReady waits until the node's /readyz succeeds. It fails at once if the node exits.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	return waitUntil(ctx, []*Node{n}, n.CheckReadiness)
}

// getUnexpectedExit returns the error of a node that exited by itself and has not been restarted.
func (n *Node) getUnexpectedExit() error {
	if p := n.process.Load(); p != nil && p.hasExited() && !p.isExitExpected.Load() {
		return p.exitError
	}
	return nil
}

// CheckReadiness asks the node once whether it is ready.
func (n *Node) CheckReadiness(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.BaseURL+"/readyz", nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return fmt.Errorf("%s is not ready: %w", n.Name, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s is not ready: %s", n.Name, bytes.TrimSpace(reason))
	}
	return nil
}
