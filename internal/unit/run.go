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
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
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
	var running atomic.Pointer[unit]
	var free atomic.Pointer[freeSlot]
	mountMonitoring(node, &running, &free)
	disk := slotDisk{settings, node, simulatedDisk}
	for conversionError := error(nil); ; {
		settings, err := disk.waitForAssignment(ctx, free.Store)
		if err != nil || ctx.Err() != nil {
			return err
		}
		runContext, stop := context.WithCancelCause(context.WithoutCancel(ctx))
		u, err := openUnit(settings, node, simulatedDisk, stop)
		if err != nil {
			if stop(nil); disk.abandonAssignment(ctx, err) {
				continue
			}
			return errors.Join(conversionError, err)
		}
		u.conversion.recordFailure(conversionError)
		err = u.serve(ctx, runContext, &running)
		cause := context.Cause(runContext)
		switch {
		case ctx.Err() != nil:
			return err
		case errors.Is(cause, errSlotChanged): // An error of the closing concerns only the erased data.
			conversionError = nil
			continue
		case !errors.Is(cause, errDiscardStore) && !errors.Is(cause, errCopyStore):
			return cause
		case err != nil:
			return err
		}
		if conversionError = u.replaceStore(ctx, cause); conversionError != nil {
			node.Logger.Error("cannot convert the store", "error", conversionError)
		}
	}
}

// mountMonitoring serves the metrics, the readiness and the fault controls of whichever unit is running.
func mountMonitoring(node *daemon.Node, running *atomic.Pointer[unit], free *atomic.Pointer[freeSlot]) {
	node.Registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		if u := running.Load(); u != nil {
			u.newCollector().Collect(metrics)
		}
	}))
	node.SetReadinessCheck(func(ctx context.Context) error {
		if u := running.Load(); u != nil {
			return u.checkReadiness(ctx)
		}
		if slot := free.Load(); slot != nil {
			return slot.checkReadiness()
		}
		return errors.New("starting")
	})
	node.Mux.HandleFunc("/faults/", func(writer http.ResponseWriter, request *http.Request) {
		if u := running.Load(); u != nil && u.faults.controls != nil {
			u.faults.controls.ServeHTTP(writer, request)
		} else {
			http.NotFound(writer, request)
		}
	})
}

// serve runs u until ctx or runContext ends, and closes it.
func (u *unit) serve(ctx, runContext context.Context, running *atomic.Pointer[unit]) error {
	watchdogContext, stopWatchdog := context.WithCancel(context.Background()) // It also times the closing.
	defer stopWatchdog()
	go u.watchdog.Run(watchdogContext)
	var group errgroup.Group
	if err := u.startServices(runContext, &group); err != nil {
		u.stop(err)
	} else {
		running.Store(u)
	}
	select {
	case <-runContext.Done():
	case <-ctx.Done():
		u.waitForSwitchover(runContext)
		u.stop(nil)
	}
	u.faults.disk.setLatency(0)
	u.faults.stateSaveGate.Release()
	result := make(chan error, 1)
	go func() {
		u.shutDown()
		err := group.Wait()
		running.Store(nil)
		result <- errors.Join(err, u.closeStorage())
	}()
	return u.waitForClose(ctx, result)
}

// waitForClose returns result. Once ctx has ended, it does not wait for a disk that hangs: an exit at any moment is as safe as a crash.
func (u *unit) waitForClose(ctx context.Context, result <-chan error) error {
	const hangCheckInterval = 100 * time.Millisecond
	for ctx.Err() == nil || !u.watchdog.IsHung() {
		select {
		case err := <-result:
			return err
		case <-time.After(hangCheckInterval):
		}
	}
	return fmt.Errorf("the disk of data_directory %s hangs; exiting without closing the store", u.settings.DataDirectory)
}

func (u *unit) startServices(ctx context.Context, group *errgroup.Group) error {
	listener, err := u.node.Listen("iscsi_address", u.settings.ISCSIAddress)
	if err != nil {
		return err
	}
	const keepaliveInterval = 200 * time.Millisecond // Hosts and the leader end a session after 1.2 s of silence.
	server := &target.Server{TargetName: u.settings.TargetName, Device: u, Logger: u.node.Logger, Gate: u.faults.hostGate, KeepaliveInterval: keepaliveInterval}
	group.Go(func() error { server.Serve(ctx, listener); return nil })
	group.Go(func() error { u.retryLogRecovery(ctx); return nil })
	group.Go(func() error { u.scrubPeriodically(ctx); return nil })
	group.Go(func() error { u.runVerifications(ctx); return nil })
	if !u.settings.Standalone {
		if err := u.startClusterServices(ctx, group); err != nil {
			return err
		}
	}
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
