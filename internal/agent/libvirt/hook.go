package libvirt

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/fencefs/fencefs/internal/agent"
	"github.com/fencefs/fencefs/internal/config"
)

// releaseTimeout is short because the domain's next start, or a reboot, also removes the sockets of a missed release.
const releaseTimeout = 3 * time.Second

// restoreTimeout replaces the command's timeout, which the decompression of a save may exceed.
const restoreTimeout = 30 * time.Second

var reportedEvents = []agent.DomainEvent{agent.DomainMigrating, agent.DomainRestoring, agent.DomainStarting, agent.DomainReleased}

// RunHook reports operation on the domain whose XML is input to each of agents
// that the domain uses. An error makes libvirt refuse the start.
func RunHook(ctx context.Context, agents []config.Agent, operation string, input io.Reader) error {
	text, err := io.ReadAll(input)
	event := agent.DomainEvent(operation)
	if err != nil || !slices.Contains(reportedEvents, event) {
		return err
	}
	if event == agent.DomainReleased {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, releaseTimeout)
		defer cancel()
	}
	// A machine may keep the configuration of a former agent. Only one agent can listen on a socket.
	bySocket := map[string][]agent.Controller{}
	for _, settings := range agents {
		bySocket[settings.NBDSocket] = append(bySocket[settings.NBDSocket], agent.Controller{Settings: settings})
	}
	for _, candidates := range bySocket {
		err = errors.Join(err, reportToAgent(ctx, candidates, event, text))
	}
	return err
}

func reportToAgent(ctx context.Context, candidates []agent.Controller, event agent.DomainEvent, text []byte) error {
	settings := candidates[0].Settings
	directory := agent.NewSocketDirectory(settings)
	d, err := parseDomain(bytes.NewReader(text))
	report := agent.DomainReport{UUID: d.UUID, Event: event}
	if !bytes.Contains(text, []byte(settings.NBDSocket)) && !bytes.Contains(text, []byte(directory+"/")) {
		// Other domains do not depend on the agent, but may have the socket of an unplugged disk.
		if event == agent.DomainReleased && slices.ContainsFunc(candidates, agent.Controller.IsAgentRunning) {
			_ = agent.SelectRunningAgent(ctx, candidates).ReportDomain(ctx, report)
		}
		return nil
	}
	if err != nil {
		return err
	}
	if event == agent.DomainRestoring {
		ctx = context.WithoutCancel(ctx)
		save := findSaveTimes(ctx, d.UUID)
		report.SaveTime, report.SaveClockTime = save.SaveTime, save.SaveClockTime
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, restoreTimeout)
		defer cancel()
	}
	if event == agent.DomainStarting {
		report.Sockets, err = listSockets(d, directory)
		if err != nil {
			return err
		}
	}
	err = agent.SelectRunningAgent(ctx, candidates).ReportDomain(ctx, report)
	if errors.Is(err, agent.ErrOutdatedAgent) && len(report.Sockets) == 0 {
		return nil // The package has been upgraded, and the agent not yet restarted.
	}
	return err
}

// resolveRunLink replaces /var/run, a link to /run, in a path that leads into the directory of the domain with the given UUID.
// With that spelling, or in JSON, other paths are sockets of 'agent attach', which several domains may share.
func resolveRunLink(path, uuid string, directory agent.SocketDirectory) string {
	if remainder, found := strings.CutPrefix(path, "/var/run/"); found && directory.IsInDomainDirectory("/run/"+remainder, uuid) {
		return "/run/" + remainder
	}
	return path
}

// listSockets returns the sockets in directory that d needs.
func listSockets(d domain, directory agent.SocketDirectory) (sockets []agent.Socket, err error) {
	for _, path := range d.listVhostPaths() {
		path = resolveRunLink(path, d.UUID, directory)
		if !directory.Contains(path) {
			continue
		}
		socket, isValid := agent.ParseSocketPath(path, agent.ProtocolVhostUser)
		if !isValid {
			return nil, fmt.Errorf("socket %q does not name an image; call it IMAGE@vhost.sock", path)
		}
		socket.UserID = d.getUserID()
		sockets = append(sockets, socket)
	}
	for _, e := range d.listExports() {
		e.socketPath = resolveRunLink(e.socketPath, d.UUID, directory)
		if !directory.Contains(e.socketPath) || e.isJSON && !directory.IsInDomainDirectory(e.socketPath, d.UUID) {
			continue
		}
		socket := agent.NewSocket(e.name, e.isReadOnly)
		if socket.Image == "" {
			named, isValid := agent.ParseSocketPath(e.socketPath, agent.ProtocolNBD)
			if !isValid {
				return nil, fmt.Errorf("the disk on socket %s has no export name; set it to the name of the image", e.socketPath)
			}
			socket.Image, socket.Role = named.Image, cmp.Or(socket.Role, named.Role)
		}
		socket.Path, socket.UserID = e.socketPath, d.getUserID()
		isConflicting := func(other agent.Socket) bool {
			return other.Path == socket.Path && (other.Image != socket.Image || other.Role != socket.Role || other.Protocol != socket.Protocol)
		}
		if slices.ContainsFunc(sockets, isConflicting) {
			return nil, fmt.Errorf("socket %s is used by two different disks; give each its own", socket.Path)
		}
		sockets = append(sockets, socket)
	}
	return sockets, nil
}
