package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/bench/host"
	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/deployment"
	"github.com/fencefs/fencefs/internal/pki"
)

const handshakeTimeout = 10 * time.Second

// Join makes this machine run its share of the hosts of the runner at address,
// and returns the outcome of the run. Both sides prove the admin role.
func Join(ctx context.Context, address string, options Options) error {
	var adminConfig config.Admin
	if err := config.Load(options.AdminConfigPath, &adminConfig); err != nil {
		return err
	}
	credentials, err := pki.LoadCredentials(adminConfig.CredentialsFile)
	if err != nil {
		return err
	}
	dialContext, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	dialer := tls.Dialer{Config: credentials.NewClientConfig(pki.RoleAdmin, "")}
	var conn net.Conn
	if err := wait.UntilSuccess(dialContext, func() (err error) {
		conn, err = dialer.DialContext(dialContext, "tcp", address)
		return err
	}); err != nil {
		return fmt.Errorf("join the runner at %s: %w", address, err)
	}
	return options.useDirectory(func() error { return host.ServeMachine(ctx, conn, options.Machine) })
}

// acceptMachines waits until all machines have joined.
func (r *runner) acceptMachines(ctx context.Context) error {
	credentials, err := pki.LoadCredentials(r.adminConfig.CredentialsFile)
	if err != nil {
		return err
	}
	listener, err := tls.Listen("tcp", r.ListenAddress, credentials.NewServerConfig(pki.RoleAdmin))
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	r.logger.Printf("waiting on %s for %d more machines", listener.Addr(), r.MachineCount-1)
	for len(r.machines) < r.MachineCount {
		conn, err := listener.Accept()
		if err != nil {
			return fmt.Errorf("only %d of %d machines joined: %w", len(r.machines), r.MachineCount, errors.Join(context.Cause(ctx), err))
		}
		handshakeContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
		if err := conn.(*tls.Conn).HandshakeContext(handshakeContext); err != nil {
			r.logger.Printf("refused %s: %v", conn.RemoteAddr(), err)
			conn.Close()
		} else {
			r.machines = append(r.machines, host.NewRemote(conn))
			r.reportProgress()
		}
		cancel()
	}
	return nil
}

// startHosts distributes the hosts over the machines round-robin.
func (r *runner) startHosts(ctx context.Context) error {
	runnerEnd, machineEnd := net.Pipe()
	r.machines = []host.Remote{host.NewRemote(runnerEnd)}
	r.localMachine.Go(func() {
		// The machine outlives an aborted run, whose records are still needed. It returns the run's own outcome.
		_ = host.ServeMachine(context.WithoutCancel(ctx), machineEnd, r.Machine)
	})
	if r.MachineCount > 1 {
		if err := r.acceptMachines(ctx); err != nil {
			return err
		}
	}
	r.startPhase("start_hosts", "starting %d hosts", r.Workload.HostCount)
	return r.forEachMachine(func(index int, machine host.Remote) error {
		assignment, err := r.buildAssignment(index)
		if err != nil {
			return err
		}
		return machine.StartHosts(ctx, assignment)
	})
}

func (r *runner) buildAssignment(machineIndex int) (assignment host.Assignment, err error) {
	assignment.Settings = host.Settings{
		Workload: r.Workload, Servers: r.adminConfig.NFSAddresses, HoldTimeout: r.HoldTimeout, DisableDirectIO: r.DisableDirectIO,
	}
	var sharingHosts []host.Identity
	for index := machineIndex; index < r.Workload.HostCount; index += len(r.machines) {
		actions := r.listActionsOnHost(index)
		identity := host.Identity{
			Index: index, Name: getHostName(index),
			CanBePartitioned: slices.Contains(actions, workload.PartitionHostFromServers) || slices.Contains(actions, workload.PartitionHostFromUnits),
		}
		if !r.Machine.BypassesClient() {
			identity.Credentials, err = r.issueCredentials(identity.Name)
		}
		if err != nil {
			return assignment, err
		}
		if len(actions) > 0 {
			assignment.Processes = append(assignment.Processes, []host.Identity{identity})
		} else {
			sharingHosts = append(sharingHosts, identity)
		}
	}
	assignment.Processes = slices.AppendSeq(assignment.Processes, slices.Chunk(sharingHosts, r.HostsPerProcess))
	return assignment, nil
}

func getHostName(index int) string { return fmt.Sprint("bench-host", index) }

func (r *runner) issueCredentials(hostName string) ([]byte, error) {
	directory := deployment.Directory(filepath.Dir(r.AdminConfigPath))
	lifetime := (r.Workload.Warmup + r.Workload.Duration).Duration() + 24*time.Hour
	if err := directory.IssueCredentials(pki.Identity{Name: hostName, Role: pki.RoleHost}, lifetime); err != nil {
		return nil, fmt.Errorf("issue the credentials of %s: %w", hostName, err)
	}
	credentials, err := os.ReadFile(directory.CredentialsPath(hostName))
	return credentials, errors.Join(err, os.RemoveAll(filepath.Dir(directory.CredentialsPath(hostName))))
}

// executeCommand sends command to the machine of its host.
func (r *runner) executeCommand(ctx context.Context, command host.Command) (host.Reply, error) {
	reply, err := r.machines[command.HostIndex%len(r.machines)].Execute(ctx, command)
	if err != nil {
		return reply, fmt.Errorf("%s: %s %s: %w", getHostName(command.HostIndex), command.Verb, command.Image.Name, err)
	}
	r.phases.recordCommand(command.HostIndex, time.Now())
	r.reportProgress()
	return reply, nil
}

// executeVerbs applies verbs to attachment in order, and returns the last reply.
func (r *runner) executeVerbs(ctx context.Context, attachment host.Attachment, verbs ...host.Verb) (reply host.Reply, err error) {
	for _, verb := range verbs {
		if reply, err = r.executeCommand(ctx, host.Command{Verb: verb, Attachment: attachment}); err != nil {
			break
		}
	}
	return reply, err
}
