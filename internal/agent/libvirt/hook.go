package libvirt

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/agent"
	"github.com/fencefs/fencefs/internal/config"
)

// releaseTimeout is short because the domain's next start, or a reboot, also removes the sockets of a missed release.
const releaseTimeout = 3 * time.Second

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
	for _, settings := range agents {
		err = errors.Join(err, reportToAgent(ctx, settings, event, text))
	}
	return err
}

func reportToAgent(ctx context.Context, settings config.Agent, event agent.DomainEvent, text []byte) error {
	directory := agent.NewSocketDirectory(settings)
	if !bytes.Contains(text, []byte(settings.NBDSocket)) && !bytes.Contains(text, []byte(directory+"/")) {
		return nil // Other domains do not depend on the agent.
	}
	d, err := parseDomain(bytes.NewReader(text))
	if err != nil {
		return err
	}
	report := agent.DomainReport{UUID: d.UUID, Event: event}
	if event == agent.DomainStarting {
		report.Sockets, err = listSockets(d, directory)
		if err != nil {
			return err
		}
	}
	err = agent.Controller{Settings: settings}.ReportDomain(ctx, report)
	if errors.Is(err, agent.ErrOutdatedAgent) && len(report.Sockets) == 0 {
		return nil // The package has been upgraded, and the agent not yet restarted.
	}
	return err
}

// listSockets returns the sockets in directory that d needs.
func listSockets(d domain, directory agent.SocketDirectory) (sockets []agent.Socket, err error) {
	for _, path := range d.listVhostPaths() {
		if !directory.Contains(path) {
			continue
		}
		socket, err := agent.ParseVhostPath(path)
		if err != nil {
			return nil, err
		}
		socket.UserID = d.getUserID()
		sockets = append(sockets, socket)
	}
	for _, e := range d.listExports() {
		if !directory.Contains(e.socketPath) {
			continue
		}
		socket := agent.NewSocket(e.name, e.isReadOnly)
		socket.Path, socket.UserID = e.socketPath, d.getUserID()
		isConflicting := func(other agent.Socket) bool {
			return other.Path == socket.Path && (other.Image != socket.Image || other.Role != socket.Role || other.Protocol != socket.Protocol)
		}
		switch {
		case socket.Image == "":
			return nil, fmt.Errorf("the disk on socket %s has no export name; set it to the name of the image", socket.Path)
		case slices.ContainsFunc(sockets, isConflicting):
			return nil, fmt.Errorf("socket %s is used by two different disks; give each its own", socket.Path)
		}
		sockets = append(sockets, socket)
	}
	return sockets, nil
}
