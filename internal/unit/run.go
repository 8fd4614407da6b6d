// Package unit is the storage unit daemon: one thin-provisioned logical unit
// behind an iSCSI target, which enforces persistent reservations.
//
// In a cluster it also applies the leader's admissions (package admission) and
// may be one replica of a pair (package mirror). A standalone unit is plain SPC-4.
package unit

import (
	"context"
	"crypto/tls"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/iscsi/target"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// Run serves a unit until ctx ends or its disk fails.
func Run(ctx context.Context, settings config.Unit, node *daemon.Node) error {
	return RunOnDisk(ctx, settings, node, nil)
}

// RunOnDisk is Run with the store on simulatedDisk, unless that is nil.
func RunOnDisk(ctx context.Context, settings config.Unit, node *daemon.Node, simulatedDisk *ring.SimulatedDisk) error {
	runContext, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(nil)
	u, err := openUnit(settings, node, simulatedDisk, stop)
	if err != nil {
		return err
	}

	var group errgroup.Group
	if err := u.startServices(runContext, &group); err != nil {
		stop(err)
	}
	select {
	case <-runContext.Done():
	case <-ctx.Done():
		u.waitForSwitchover(runContext)
		stop(nil)
	}
	u.faults.disk.setLatency(0)
	u.shutDown()
	err = errors.Join(group.Wait(), u.closeStorage())
	if ctx.Err() == nil {
		return context.Cause(runContext)
	}
	return err
}

func (u *unit) startServices(ctx context.Context, group *errgroup.Group) error {
	listener, err := u.node.Listen("iscsi_address", u.settings.ISCSIAddress)
	if err != nil {
		return err
	}
	server := &target.Server{TargetName: u.settings.TargetName, Device: u, Logger: u.node.Logger, Gate: u.faults.hostGate}
	group.Go(func() error { server.Serve(ctx, listener); return nil })
	group.Go(func() error { u.watchdog.Run(ctx); return nil })
	group.Go(func() error { u.retryLogRecovery(ctx); return nil })
	group.Go(func() error { u.scrubPeriodically(ctx); return nil })
	if !u.settings.Standalone {
		if err := u.startClusterServices(ctx, group); err != nil {
			return err
		}
	}
	u.node.Registry.MustRegister(u.newCollector())
	u.node.SetReadinessCheck(u.checkReadiness)
	u.node.Logger.Info("unit is listening", "address", listener.Addr(), "target_name", u.settings.TargetName, "size", u.settings.Size)
	return nil
}

func (u *unit) startClusterServices(ctx context.Context, group *errgroup.Group) error {
	mirrorListener, err := u.node.Listen("mirror_address", u.settings.MirrorAddress)
	if err != nil {
		return err
	}
	group.Go(func() error { return u.volume.Serve(ctx, mirrorListener) })

	listener, err := u.node.Listen("control_address", u.settings.ControlAddress)
	if err != nil {
		return err
	}
	listener = tls.NewListener(u.faults.serverGate.WrapListener(listener), u.node.Credentials.NewServerConfig(pki.RoleServer))
	group.Go(func() error {
		u.stop(u.node.RunHTTPServer(ctx, listener, u.newControlHandler()))
		return nil
	})
	return nil
}

func (u *unit) checkReadiness(context.Context) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.checkQuarantineLocked()
}
