package host

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/bench/load"
	"github.com/fencefs/fencefs/internal/config"
)

// maxConcurrentStarts keeps hundreds of TLS handshakes from timing out together.
const maxConcurrentStarts = 32

// MachineOptions are the settings that each machine of a run chooses for itself.
type MachineOptions struct {
	// Binary is the fencefs executable.
	Binary string
	// Environment holds additional KEY=VALUE entries for every process.
	Environment []string
	// Directory receives the hosts' logs and credentials.
	Directory string
	// ProfileDirectory, if set, receives a CPU profile of every process.
	ProfileDirectory string
	// AgentSockets, if set, makes the hosts use agents. They share them round-robin.
	AgentSockets []string
	// VhostUserAgents, if set, are the same agents. Every opener but a tool then uses vhost-user.
	VhostUserAgents []config.Agent
	// PeerURLs, if set, makes the hosts use another product's NBD exports, vhost-user sockets or iSCSI
	// logical units. The images share them round-robin.
	PeerURLs []string
}

// BypassesClient reports whether the hosts use agents or peers instead of the client package.
func (o *MachineOptions) BypassesClient() bool { return len(o.AgentSockets)+len(o.PeerURLs) > 0 }

func (o *MachineOptions) getCredentialsPath(identity Identity) string {
	return filepath.Join(o.Directory, identity.Name+".pem")
}

// GetProfilePath returns the file for the CPU profile of the process called name.
func GetProfilePath(directory, name string) string { return filepath.Join(directory, name+".pprof") }

// Machine is the net/rpc service that supervises the host processes of one machine.
type Machine struct {
	ctx     context.Context
	options MachineOptions

	mutex    sync.Mutex
	memories map[int]*sharedMemory // By host index, as is current.
	current  map[int]*child
	children []*child // Every process that was ever started.
	origin   time.Time
	outcome  error
}

// ServeMachine serves the runner on conn until it disconnects or ctx ends. It
// then ends every host process, and returns the outcome of the run.
func ServeMachine(ctx context.Context, conn net.Conn, options MachineOptions) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	m := &Machine{
		ctx: ctx, options: options, memories: map[int]*sharedMemory{}, current: map[int]*child{},
		outcome: errors.New("the connection to the runner ended before the run"),
	}
	err := serveConnection(cancellingConn{conn, cancel}, m)
	signal := syscall.SIGKILL
	if m.outcome != nil {
		signal = syscall.SIGQUIT // Makes a Go process log its goroutines.
	}
	var group sync.WaitGroup
	for _, c := range m.children {
		group.Go(func() { c.terminate(signal) })
	}
	group.Wait()
	for _, memory := range m.memories {
		err = errors.Join(err, memory.close())
	}
	return errors.Join(m.outcome, err)
}

// cancellingConn ends the calls in progress when a read fails, because rpc.Server waits for them.
type cancellingConn struct {
	net.Conn
	cancel context.CancelFunc
}

func (c cancellingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if err != nil {
		c.cancel()
	}
	return count, err
}

// StartHosts starts the processes of assignment.
func (m *Machine) StartHosts(assignment Assignment, _ *Empty) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentStarts)
	for _, hosts := range assignment.Processes {
		group.Go(func() error {
			for _, identity := range hosts {
				if err := m.addHost(identity); err != nil {
					return err
				}
			}
			_, err := m.startProcess(ProcessConfig{assignment.Settings, m.options, hosts}, 0)
			return err
		})
	}
	return group.Wait()
}

func (m *Machine) addHost(identity Identity) error {
	memory, err := createSharedMemory(identity.Name)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.memories[identity.Index] = memory
	return os.WriteFile(m.options.getCredentialsPath(identity), identity.Credentials, 0o600)
}

func (m *Machine) startProcess(config ProcessConfig, restartCount int) (*child, error) {
	var memoryFiles []*os.File
	for _, identity := range config.Hosts {
		_, memory := m.findHost(identity.Index)
		memoryFiles = append(memoryFiles, memory.file)
	}
	c, err := startChild(config, restartCount, memoryFiles)
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", config.Hosts[0].Name, err)
	}
	m.mutex.Lock()
	m.children = append(m.children, c)
	for _, identity := range config.Hosts {
		m.current[identity.Index] = c
	}
	m.mutex.Unlock()
	return c, m.callChildren([]*child{c}, "Configure", config)
}

func (m *Machine) findHost(index int) (*child, *sharedMemory) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.current[index], m.memories[index]
}

func (m *Machine) listChildren() []*child {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.children)
}

func (m *Machine) callChildren(children []*child, method string, argument any) error {
	var group errgroup.Group
	for _, c := range children {
		group.Go(func() error {
			_, _, err := callChild[Empty](m.ctx, c, method, argument)
			return err
		})
	}
	return group.Wait()
}

// StartLoad starts the workload, whose warm-up ends after delay.
func (m *Machine) StartLoad(delay time.Duration, _ *Empty) error {
	m.origin = time.Now().Add(delay)
	return m.callChildren(m.listChildren(), "StartLoad", m.origin)
}

// RunStep runs step, and returns the sum of the hosts' statistics.
func (m *Machine) RunStep(step load.Step, statistics *load.Statistics) error {
	err := m.callChildren(m.listChildren(), "RunStep", step)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, memory := range m.memories {
		statistics.Add(&memory.statistics)
	}
	return nil
}

// WriteProfiles profiles every process for duration, if the machine has a ProfileDirectory.
func (m *Machine) WriteProfiles(duration time.Duration, _ *Empty) error {
	if m.options.ProfileDirectory == "" {
		return nil
	}
	return m.callChildren(m.listChildren(), "WriteProfile", duration)
}

// CloseClients makes every host leave the cluster.
func (m *Machine) CloseClients(Empty, *Empty) error {
	return m.callChildren(m.listChildren(), "CloseClients", Empty{})
}

// ListHostPIDs returns the process ID of each running host, by its index.
func (m *Machine) ListHostPIDs(_ Empty, pids *map[int]int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, c := range m.current {
		if !c.wasKilled.Load() {
			(*pids)[index] = c.command.Process.Pid
		}
	}
	return nil
}

// GetCPUSeconds returns the processor time of all host processes so far.
func (m *Machine) GetCPUSeconds(_ Empty, seconds *float64) error {
	for _, c := range m.listChildren() {
		*seconds += c.getCPUSeconds()
	}
	return nil
}

// MarkImagesInvolved makes every host, paused or not, record the later syncs of some images as Statistics.InvolvedSync.
func (m *Machine) MarkImagesInvolved(imageIndexes []int, _ *Empty) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, memory := range m.memories {
		for _, index := range imageIndexes {
			memory.isImageInvolved[index].Store(true)
		}
	}
	return nil
}

// Execute executes command.
func (m *Machine) Execute(command Command, reply *Reply) (err error) {
	command.DueTime = time.Now()
	c, memory := m.findHost(command.HostIndex)
	switch command.Verb {
	case Kill:
		c.terminate(syscall.SIGKILL)
	case Restart:
		if c, err = m.startProcess(c.config, command.RestartCount); err == nil {
			err = m.callChildren([]*child{c}, "StartLoad", m.origin)
		}
	case Pause:
		err = c.pause()
	case Resume:
		err = c.command.Process.Signal(syscall.SIGCONT)
	case TakeCheckpoint:
		reply.WasKilled = command.Handle == 0
		if !reply.WasKilled {
			reply.Checkpoint = memory.journal.TakeCheckpoint(command.Handle)
		}
	case Depose, Supersede:
		if reply.WasKilled = command.Handle == 0; reply.WasKilled {
			break // The process died before Open returned.
		}
		if memory.journal.Depose(command.Handle); command.Verb == Supersede {
			memory.journal.Supersede(command.Handle, command.Span)
		}
	default:
		if reply.WasKilled = command.RestartCount != c.restartCount; !reply.WasKilled {
			*reply, reply.WasKilled, err = callChild[Reply](m.ctx, c, "Execute", command)
		}
	}
	return err
}

// GetRecord returns the record of the host with index.
func (m *Machine) GetRecord(index int, record *Record) error {
	_, memory := m.findHost(index)
	*record = Record{&memory.statistics, memory.journal.Bytes()}
	return nil
}

// Finish reports why the run failed, or an empty failure if it passed.
func (m *Machine) Finish(failure string, _ *Empty) error {
	if m.outcome = nil; failure != "" {
		m.outcome = errors.New(failure)
	}
	return nil
}
