// Package unittest runs unit daemons inside a test process, and plays the leader for them.
package unittest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/pki/pkitest"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit"
	"github.com/fencefs/fencefs/internal/unit/control"
)

const (
	// TargetName is the target name of every unit.
	TargetName = "iqn.2027-01.test:unit"
	// CHAPSecret is the secret of every initiator.
	CHAPSecret = "0123456789abcdef"
	// HostCount is the number of hosts that a Unit admits. Their keys start at 1.
	HostCount = 4
)

// GetInitiatorName returns the initiator that a Unit admits key for.
func GetInitiatorName(key base.Key) string {
	if _, isLeaderKey := key.LeaderTerm(); isLeaderKey {
		return "iqn.2027-01.test:server"
	}
	return fmt.Sprintf("iqn.2027-01.test:host%d", key)
}

// Process is one unit daemon.
type Process struct {
	Settings config.Unit
	Faults   control.FaultClient
	// StartsFree keeps Start from waiting for a unit.
	StartsFree bool

	t      testing.TB
	cancel context.CancelFunc
	result chan error // Nil while the daemon is stopped.
	// peer is the other replica of a pair, or nil.
	peer         *Process
	isMirrorHeld atomic.Bool
}

// newProcess gives each daemon its own loopback address, so that its ports stay free across restarts.
func newProcess(t testing.TB) *Process {
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.N(254), rand.N(256), 1+rand.N(254))
	settings := config.NewUnit()
	settings.TargetName, settings.Size = TargetName, 512*config.MiB
	settings.DataDirectory, settings.FaultInjection = t.TempDir(), true
	settings.SwitchoverTimeout.Duration = time.Nanosecond // No leader runs beside Stop.
	testcluster.ApplyEnvironment(&settings)
	if settings.StoreEngine == control.RingEngine {
		settings.StoreSpareRatio = 10 // A few MiB of data then wrap the log after 40-50 MiB of writes, instead of 256.
	}
	settings.ISCSIAddress, settings.ControlAddress = host+":3261", host+":3262"
	settings.MirrorAddress, settings.MetricsAddress = host+":3263", host+":3264"
	return &Process{Settings: settings, Faults: control.FaultClient{MetricsURL: "http://" + settings.MetricsAddress}, t: t}
}

// StartStandalone starts a plain SPC-4 unit.
func StartStandalone(t testing.TB) *Process {
	p := newProcess(t)
	p.Settings.Standalone = true
	p.Start()
	return p
}

func (p *Process) openNode() (node *daemon.Node) {
	p.t.Helper()
	var err error
	// The child of a parallel test holds the previous daemon's listeners from its fork until its exec.
	testcluster.WaitUntil(p.t, "the unit's ports are free", func() bool {
		node, err = daemon.Open(p.Settings.Node, pki.RoleUnit, p.t.Output())
		return !errors.Is(err, syscall.EADDRINUSE)
	})
	if err != nil {
		p.t.Fatal(err)
	}
	// Without a partition only starvation makes a replica silent, and no leader would start the next epoch.
	node.Machine.IgnoresMirrorSilence = func() bool { return !p.isMirrorHeld.Load() && (p.peer == nil || !p.peer.isMirrorHeld.Load()) }
	return node
}

// SetMirrorHeld starts or ends a silent partition from the other replica. Wait also ends it.
func (p *Process) SetMirrorHeld(isHeld bool) {
	p.t.Helper()
	p.isMirrorHeld.Store(isHeld)
	if err := netfault.SetHeld(p.t.Context(), p.Faults.MetricsURL+control.MirrorGatePath, isHeld); err != nil {
		p.t.Fatal(err)
	}
}

// RunUntilExit runs a daemon that is expected to refuse its start, and returns its error.
func (p *Process) RunUntilExit() error {
	node := p.openNode()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	return errors.Join(unit.Run(ctx, p.Settings, node), node.Close())
}

// Start runs the daemon until Stop or the end of the test, and waits until it listens.
func (p *Process) Start() {
	p.t.Helper()
	node := p.openNode()
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	p.cancel, p.result = cancel, result
	go func(settings config.Unit) {
		err := unit.Run(ctx, settings, node)
		_ = node.Close()
		result <- err
	}(p.Settings)
	p.t.Cleanup(p.Stop)
	testcluster.WaitUntil(p.t, "the unit listens", func() bool {
		if len(result) > 0 {
			p.t.Fatal(p.Wait())
		}
		if p.StartsFree {
			return true
		}
		families, _ := node.Registry.Gather()
		for _, family := range families {
			if family.GetName() == "fencefs_unit_serving" {
				return true
			}
		}
		return false
	})
}

// Wait returns the result of a daemon that exits by itself.
func (p *Process) Wait() error {
	defer http.DefaultClient.CloseIdleConnections()
	err := <-p.result
	p.result = nil
	p.isMirrorHeld.Store(false)
	return err
}

// Stop ends the daemon, if it is running.
func (p *Process) Stop() {
	if p.cancel(); p.result == nil {
		return
	}
	if err := p.Wait(); err != nil {
		p.t.Error(err)
	}
}

// Unit is a cluster's unit as its leader knows it.
type Unit struct {
	Processes []*Process
	Replicas  []control.Replica
	Term      base.Term
	History   base.History
	Record    base.ReplicaSet
	// Request is what Reconcile sends, apart from the mirror assignment.
	Request control.ReconcileRequest
	// PermitsRecords gives that field of the request for one replica.
	PermitsRecords func(index int) bool

	t    testing.TB
	http *http.Client
}

// StartUnit starts a unit of one or two replicas, and waits until it serves with all of them in sync.
func StartUnit(t testing.TB, replicaCount int) *Unit {
	return StartUnitInHistory(t, replicaCount, base.History{})
}

// StartUnitInHistory is StartUnit for a leader of history.
func StartUnitInHistory(t testing.TB, replicaCount int, history base.History) *Unit {
	authority := pkitest.NewAuthority(t)
	tlsConfig := authority.IssueCredentials(pki.RoleServer, "server").NewClientConfig(pki.RoleUnit, "")
	u := &Unit{Term: 1, History: history, t: t, http: &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}}
	for index := range replicaCount {
		p := newProcess(t)
		settings := &p.Settings
		settings.Name, settings.RuntimeDirectory = fmt.Sprint("replica", index), t.TempDir()
		settings.CredentialsFile = authority.IssueFile(pki.RoleUnit, settings.Name)
		u.Processes = append(u.Processes, p)
		u.Replicas = append(u.Replicas, control.Replica{Name: settings.Name, Portal: settings.ISCSIAddress, MirrorAddress: settings.MirrorAddress})
	}
	if replicaCount == 2 {
		u.Processes[0].peer, u.Processes[1].peer = u.Processes[1], u.Processes[0]
	}
	for _, p := range u.Processes {
		p.Start()
	}
	u.Record.Epoch = control.Epoch(replicaCount - 1)

	u.Request.ReceiptKey, u.PermitsRecords = control.ReceiptKey{1}, func(int) bool { return true }
	admissions := &u.Request.Admissions
	admissions.Initiators = []control.Initiator{{Name: GetInitiatorName(base.LeaderKey(1)), CHAPSecret: CHAPSecret, IsServer: true}}
	for key := base.Key(1); key <= HostCount; key++ {
		admissions.Initiators = append(admissions.Initiators, control.Initiator{Name: GetInitiatorName(key), CHAPSecret: CHAPSecret})
		admissions.Grants = append(admissions.Grants, control.Grant{Key: key, InitiatorName: GetInitiatorName(key)})
	}
	u.Request.HighestKey, u.Request.Identity.Designator = HostCount, u.GetStatus(0).Designator
	u.Converge()
	return u
}

// GetClient returns the control client of one replica.
func (u *Unit) GetClient(index int) control.Client {
	return control.Client{HTTP: u.http, Address: u.Processes[index].Settings.ControlAddress, Term: u.Term, GetHistory: func() base.History { return u.History }}
}

// GetStatus returns the status of one replica, or nil if it is stopped.
func (u *Unit) GetStatus(index int) *control.Status {
	u.t.Helper()
	if u.Processes[index].result == nil {
		return nil
	}
	status, err := u.GetClient(index).GetStatus(u.t.Context())
	if err != nil {
		u.t.Fatal(err)
	}
	return &status
}

// Reconcile sends Request to one replica, with its role in Record.
func (u *Unit) Reconcile(index int) error {
	request := u.Request
	request.PermitsRecords = u.PermitsRecords(index)
	request.ProcessID, request.Mirror = u.GetStatus(index).ProcessID, control.GetAssignment(u.Record, u.Replicas, index)
	_, err := u.GetClient(index).Reconcile(u.t.Context(), request)
	return err
}

// Converge acts as the leader until the unit serves and every running replica is in sync.
func (u *Unit) Converge() {
	u.t.Helper()
	testcluster.WaitUntil(u.t, "the unit converges", func() bool {
		var statuses [2]*control.Status
		for index := range u.Replicas {
			statuses[index] = u.GetStatus(index)
		}
		if u.Record.Epoch > 0 {
			u.Record = control.PlanReplicaSet(u.Record, u.Request.Identity, statuses)
		}
		hasConverged := u.Record.IsRedundant() == (statuses[0] != nil && statuses[1] != nil)
		for index, status := range statuses {
			if status != nil && status.NeedsReconcile(u.Term, u.Record.Epoch) {
				hasConverged = false
				if err := u.Reconcile(index); err != nil {
					u.t.Log(err)
				}
			}
		}
		return hasConverged && statuses[u.Record.PrimaryIndex] != nil
	})
}
