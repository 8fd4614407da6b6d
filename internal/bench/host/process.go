package host

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"runtime/pprof"
	"time"

	"github.com/fencefs/fencefs/internal/bench/load"
)

// A process inherits its connection to the Machine, and then the shared memory of each of its hosts.
const (
	connectionDescriptor  = 3
	firstMemoryDescriptor = 4
)

// ProcessConfig is the first message to a process.
type ProcessConfig struct {
	Settings Settings
	Machine  MachineOptions
	Hosts    []Identity
}

// Process is the net/rpc service of a host process.
type Process struct {
	ctx    context.Context
	config ProcessConfig
	hosts  map[int]*loadHost
}

// ServeProcess is the main function of a host process. It returns when the Machine disconnects.
func ServeProcess(ctx context.Context) error {
	conn, err := net.FileConn(os.NewFile(connectionDescriptor, "machine"))
	if err != nil {
		return fmt.Errorf("only 'fencefs bench' runs this command: %w", err)
	}
	return serveConnection(conn, &Process{ctx: ctx, hosts: map[int]*loadHost{}})
}

func serveConnection(conn net.Conn, service any) error {
	server := rpc.NewServer()
	if err := server.Register(service); err != nil {
		return err
	}
	server.ServeConn(conn)
	return nil
}

// Configure connects the hosts to the cluster.
func (p *Process) Configure(config ProcessConfig, _ *Empty) error {
	p.config = config
	rates := config.Settings.Workload.ComputeImageRates()
	for index, identity := range config.Hosts {
		memory, err := mapSharedMemory(os.NewFile(uintptr(firstMemoryDescriptor+index), identity.Name))
		if err != nil {
			return err
		}
		if p.hosts[identity.Index], err = newLoadHost(p.ctx, &p.config, identity, memory, rates); err != nil {
			return err
		}
	}
	return nil
}

// StartLoad starts the workload, whose warm-up ends at origin.
func (p *Process) StartLoad(origin time.Time, _ *Empty) error {
	now := time.Now()
	origin = now.Add(origin.Sub(now)) // Regain the monotonic clock reading.
	for _, host := range p.hosts {
		err := host.engine.Start(p.ctx, origin)
		if err != nil {
			return err
		}
	}
	return nil
}

// RunStep returns once step has ended on every host and its requests have completed.
func (p *Process) RunStep(step load.Step, _ *Empty) error {
	var drained []<-chan struct{}
	for _, host := range p.hosts {
		drained = append(drained, host.engine.StartStep(step))
	}
	for _, channel := range drained {
		<-channel
	}
	return nil
}

// WriteProfile writes a CPU profile of the coming duration.
func (p *Process) WriteProfile(duration time.Duration, _ *Empty) error {
	file, err := os.Create(GetProfilePath(p.config.Machine.ProfileDirectory, p.config.Hosts[0].Name))
	if err != nil {
		return err
	}
	if err = pprof.StartCPUProfile(file); err == nil {
		time.Sleep(duration)
		pprof.StopCPUProfile()
	}
	return errors.Join(err, file.Close())
}

// CloseClients makes the hosts leave the cluster, which retires their keys.
func (p *Process) CloseClients(Empty, *Empty) (err error) {
	for _, host := range p.hosts {
		if host.client != nil {
			err = errors.Join(err, host.client.Close(p.ctx))
		}
	}
	return err
}

// Execute executes command.
func (p *Process) Execute(command Command, reply *Reply) error {
	return p.hosts[command.HostIndex].executeCommand(p.ctx, command, reply)
}
