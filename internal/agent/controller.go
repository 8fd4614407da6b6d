package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/rpc"
	"net/rpc/jsonrpc"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/wait"
)

const controlRetryInterval = 100 * time.Millisecond

// Controller calls the agent that runs on this machine with Settings. Each call
// waits, until its context ends, for an agent that is starting or restarting.
type Controller struct{ Settings config.Agent }

// Attach creates a socket for one image and returns its path.
func (c Controller) Attach(ctx context.Context, socket Socket) (path string, err error) {
	err = c.call(ctx, "Attach", socket, &path)
	return path, err
}

// Detach removes sockets that Attach or a domain's start has created.
func (c Controller) Detach(ctx context.Context, request DetachRequest) (result DetachResult, err error) {
	err = c.call(ctx, "Detach", request, &result)
	return result, err
}

// GetSectorSize returns the image's sector size, or 0 for the default.
func (c Controller) GetSectorSize(ctx context.Context, image string) (sectorSize uint32, err error) {
	err = c.call(ctx, "GetSectorSize", image, &sectorSize)
	return sectorSize, err
}

// Reconnect ends the NBD connections that have an outdated size of the image, and returns their number.
func (c Controller) Reconnect(ctx context.Context, image string) (connectionCount int, err error) {
	err = c.call(ctx, "Reconnect", image, &connectionCount)
	return connectionCount, err
}

// ReportDomain passes on a call of libvirt's hook.
func (c Controller) ReportDomain(ctx context.Context, report DomainReport) error {
	report.CallTime = report.getCallTime()
	return c.call(ctx, "ReportDomain", report, new(struct{}))
}

func (c Controller) call(ctx context.Context, method string, request, result any) error {
	for {
		err := c.callOnce(ctx, method, request, result)
		_, isAnswer := errors.AsType[rpc.ServerError](err)
		switch {
		case err == nil || isAnswer:
			return err
		case errors.Is(err, fs.ErrPermission):
			return fmt.Errorf("agent %s: %w; run this command as root or as the agent's user", c.Settings.Name, err)
		}
		isWaiting := wait.Sleep(ctx, controlRetryInterval)
		if !isWaiting {
			return fmt.Errorf("agent %s does not answer (%w); check that it runs and reaches the servers", c.Settings.Name, err)
		}
	}
}

func (c Controller) dialControlSocket() (net.Conn, error) {
	return useSocketPath(c.Settings.RuntimeDirectory, controlSocketName, func(path string) (net.Conn, error) { return net.Dial("unix", path) })
}

// IsAgentRunning does not wait.
func (c Controller) IsAgentRunning() bool {
	conn, err := c.dialControlSocket()
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// SelectRunningAgent waits until the agent of one of candidates runs. It returns the first if it is the only one, or once ctx ends.
func SelectRunningAgent(ctx context.Context, candidates []Controller) Controller {
	for {
		index := slices.IndexFunc(candidates, Controller.IsAgentRunning)
		if index >= 0 || len(candidates) == 1 || !wait.Sleep(ctx, controlRetryInterval) {
			return candidates[max(index, 0)]
		}
	}
}

func (c Controller) callOnce(ctx context.Context, method string, request, result any) error {
	conn, err := c.dialControlSocket()
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })()
	return jsonrpc.NewClient(conn).Call(controlServiceName+"."+method, request, result)
}
