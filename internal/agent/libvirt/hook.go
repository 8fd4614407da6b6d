package libvirt

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/fencefs/fencefs/internal/agent"
	"github.com/fencefs/fencefs/internal/config"
)

// shortTimeout is for the events that must not delay libvirt. The domain's next start, or a reboot, also removes the sockets of a missed release.
const shortTimeout = 3 * time.Second

// stateDirectory has the pid of a running domain's QEMU as NAME.pid, and libvirt's state as NAME.xml.
const stateDirectory = "/run/libvirt/qemu"

// RunHook reports operation on the domain whose XML is input to each of agents that the domain uses.
// After an error the package's script makes libvirt refuse a start, and never end a running guest.
func RunHook(ctx context.Context, agents []config.Agent, operation string, input io.Reader) error {
	text, err := io.ReadAll(input)
	event := agent.DomainEvent(operation)
	if err != nil || !event.PrecedesLaunch() && !event.IsRunning() && event != agent.DomainSaved && event != agent.DomainReleased {
		return err
	}
	// A machine may keep the configuration of a former agent. Only one agent can listen on a socket.
	bySocket := map[string][]agent.Controller{}
	for _, settings := range agents {
		bySocket[settings.NBDSocket] = append(bySocket[settings.NBDSocket], agent.Controller{Settings: settings})
	}
	for _, candidates := range bySocket {
		err = errors.Join(err, reportToAgent(ctx, candidates, event, text))
	}
	if event.IsRunning() { // An edited copy of an earlier release's script passes every failure on to libvirt.
		warnOfRefusedSave(err)
		return nil
	}
	return err
}

func warnOfRefusedSave(cause error) {
	if cause != nil {
		slog.Warn("the agent will refuse this guest's managed save", "error", cause)
	}
}

func reportToAgent(ctx context.Context, candidates []agent.Controller, event agent.DomainEvent, text []byte) error {
	settings := candidates[0].Settings
	directory := agent.NewSocketDirectory(settings)
	// Other domains do not depend on the agent, but may get a disk later, or have the socket of an unplugged one.
	usesAgent := bytes.Contains(text, []byte(settings.NBDSocket)) || bytes.Contains(text, []byte(directory+"/"))
	if !usesAgent && (event.PrecedesLaunch() || !slices.ContainsFunc(candidates, agent.Controller.IsAgentRunning)) {
		return nil
	}
	report, err := newReport(event, text, directory)
	if event == agent.DomainSaved && report.SaveDigest == "" {
		return err
	}
	if !usesAgent || event == agent.DomainReconnected || event == agent.DomainReleased {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, shortTimeout)
		defer cancel()
	}
	if err == nil {
		err = agent.SelectRunningAgent(ctx, candidates).ReportDomain(ctx, report)
	}
	if !usesAgent {
		return nil
	}
	return err
}

func newReport(event agent.DomainEvent, text []byte, directory agent.SocketDirectory) (agent.DomainReport, error) {
	d, err := parseDomain(bytes.NewReader(text))
	report := agent.DomainReport{UUID: d.UUID, Event: event}
	switch {
	case err != nil:
	case event == agent.DomainStarting:
		report.SaveDigest = findLoadedDigest(d.UUID)
		report.Sockets, err = listSockets(d, directory)
	case event == agent.DomainSaved && isSaving(d):
		err = callSaveWatch("GetDigest", d, &report.SaveDigest)
	case event == agent.DomainReleased:
		report.SaveDigest, _ = findManagedDigest(d) // The record of an unreadable save is removed.
	case event.IsRunning():
		warnOfRefusedSave(callSaveWatch("Begin", d, new(bool)))
		report.PID, err = readPID(d.Name) // The agent checks it.
	}
	return report, err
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
		e.SocketPath = resolveRunLink(e.SocketPath, d.UUID, directory)
		if !directory.Contains(e.SocketPath) || e.IsJSON && !directory.IsInDomainDirectory(e.SocketPath, d.UUID) {
			continue
		}
		socket := agent.NewSocket(e.Name, e.IsReadOnly)
		if socket.Image == "" {
			named, isValid := agent.ParseSocketPath(e.SocketPath, agent.ProtocolNBD)
			if !isValid {
				return nil, fmt.Errorf("the disk on socket %s has no export name; set it to the name of the image", e.SocketPath)
			}
			socket.Image, socket.Role = named.Image, cmp.Or(socket.Role, named.Role)
		}
		socket.Path, socket.UserID = e.SocketPath, d.getUserID()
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
