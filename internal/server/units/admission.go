package units

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// keysPerReconciliation bounds the retired keys that a unit lists one by one.
const keysPerReconciliation = 1024

// keepConfigured reconciles the process when it needs it.
func (r *replica) keepConfigured(ctx context.Context) {
	l := r.link
	var reconciledVersion uint64
	hasReconciled, timeout := false, requestTimeout
	l.runSteps(ctx, func(unit metadata.Unit, _ bool) {
		status := r.getStatus()
		// The history's id is part of the version, since a reconciliation stores the one that an upgrade assigns.
		version := l.hostsVersion.Load() + l.deferralCount.Load() + uint64(l.leader.GetHistory().ID) + uint64(l.getIdentity(unit, true).SuspectFlushCounter)
		version += uint64(l.leader.GetClusterVersion()) // It decides whether records are permitted.
		l.leader.View(func(state *metadata.State) { version += uint64(state.HighestKey()) / keysPerReconciliation })
		switch {
		case status == nil || !slices.Contains(unit.Replicas, r.address):
		case len(r.listAwaitedHosts(unit)) > 0:
		case l.isDiscardDue(unit, r.address) && l.findServingPrimary(unit) == nil:
		case !hasReconciled || version != reconciledVersion || status.NeedsReconcile(l.leader.Term(), getAssignedSet(unit).Epoch),
			status.Mirror.IsPeerExcluded != l.excludesPeer(unit, r.address):
			// A primary whose reconciliation waits for a lost secondary serves with ReconciledTerm 0. Each of its
			// statuses extends witnessDeadline, so mayResume would withhold the next epoch from it for ever.
			isServing := status.IsServing && !mutation.IsDisabled(mutation.ReconcileServingPrimary)
			if hasRestarted := status.ReconciledTerm == 0 && !isServing; !hasRestarted || r.mayResume(unit) {
				err := r.callWithRisingTimeout(ctx, &timeout, func(client control.Client, ctx context.Context) error {
					return r.reconcile(ctx, client, unit, status)
				})
				hasReconciled, reconciledVersion = err == nil, version
				l.logFailure(ctx, "cannot reconcile replica "+r.address.Name, err)
			}
		}
	})
}

// mayResume reports whether a restarted process can be judged yet: its mirror
// and the hosts have had their chance to show that its disk is old (safety rule 13).
func (r *replica) mayResume(unit metadata.Unit) bool {
	if next, isKnown := r.link.planMirror(unit); !isKnown || next != unit.Mirror {
		return false
	}
	return unit.Term == 0 || r.haveHostsReported()
}

func (r *replica) haveHostsReported() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Now().After(r.witnessDeadline)
}

func (r *replica) reconcile(ctx context.Context, client control.Client, unit metadata.Unit, previous *control.Status) error {
	l := r.link
	ctx, cancel := l.cancelUnless(ctx, func(current metadata.Unit) bool { return current.Mirror.Epoch == unit.Mirror.Epoch })
	defer cancel()
	if r.address == unit.GetPrimary() && needsEpochWitnesses(unit, previous) {
		if err := r.confirmEpoch(ctx); err != nil {
			return err
		}
	}
	r.requestMutex.Lock()
	defer r.requestMutex.Unlock()
	state := l.leader.Clone()
	request := control.ReconcileRequest{
		ProcessID:      previous.ProcessID,
		Identity:       l.getIdentity(unit, true),
		ReceiptKey:     l.config.deriveReceiptKey(unit),
		HighestKey:     state.HighestKey(),
		Mirror:         getAssignment(unit, r.address),
		DiscardsStore:  l.isDiscardDue(unit, r.address) && l.findServingPrimary(unit) != nil,
		ExcludesPeer:   l.excludesPeer(unit, r.address),
		PermitsRecords: state.GetClusterVersion() >= base.ClusterVersion7,
		PoolLimit:      findPoolLimit(state, l.id),
	}
	request.AdmitsOnDemand = min(state.GetClusterVersion(), previous.SupportedVersion) >= base.ClusterVersion8
	if err := l.addAdmissions(ctx, client, state, &request); err != nil {
		return err
	}
	status, err := sendReconciliation(ctx, client, request, maxRangesPerRequest)
	if err != nil {
		return err
	}
	r.recordStatus(status, time.Now())
	return nil
}

// addAdmissions grants the keys that the process has admitted already, and only names the others.
// A stock host logs in without asking the leader, so it is always admitted.
func (l *link) addAdmissions(ctx context.Context, client control.Client, state *metadata.State, request *control.ReconcileRequest) (err error) {
	if request.Mirror.IsSecondary { // Its keys come from the primary, and it is reconciled again when it is promoted.
		return nil
	}
	var admittedKeys []base.Key
	if request.AdmitsOnDemand {
		if admittedKeys, err = client.ListAdmittedKeys(ctx); err != nil {
			return err
		}
	}
	admissions := &request.Admissions
	unit, _ := state.GetUnit(l.id)
	admissions.Initiators = []control.Initiator{l.config.newServerInitiator(fenceInitiatorName, unit), l.config.newServerInitiator(dataInitiatorName, unit)}
	for _, host := range state.ListHosts() {
		if !host.Stock || host.Removed {
			continue
		}
		if login := l.GetHostLogin(host); login.Name != "" {
			admissions.Initiators = append(admissions.Initiators, login)
		}
	}
	for holder := range state.ScanKeyHolders() {
		if _, isAdmitted := slices.BinarySearch(admittedKeys, holder.Key); request.AdmitsOnDemand && !isAdmitted && !holder.Stock {
			request.OtherKeys = append(request.OtherKeys, holder.Key)
		} else if l.addGrant(admissions, state, holder) && holder.Stock {
			var extents []base.Extent
			for _, layout := range state.ListKeyLayouts(holder.Key) {
				extents = append(extents, state.ListWritableExtents(layout, base.WholeFile())...)
			}
			admissions.WritableRanges = append(admissions.WritableRanges, control.KeyRanges{Key: holder.Key, Ranges: groupByUnit(extents)[l.id]})
		}
	}
	return nil
}

// addGrant adds the key and the login of client to admissions, if its host can log in.
func (l *link) addGrant(admissions *control.Admissions, state *metadata.State, client metadata.Client) (isAdded bool) {
	host, _ := state.GetHost(client.Host)
	unit, _ := state.GetUnit(l.id)
	login := l.getHostUnitLogin(host, unit, state.GetClusterVersion())
	if login.Name != "" {
		admissions.Initiators = append(admissions.Initiators, login)
		admissions.Grants = append(admissions.Grants, control.Grant{Key: client.Key, InitiatorName: login.Name, IsStock: client.Stock})
	}
	return login.Name != ""
}

// AdmitRanges lets the stock client with key write the storage of extents (safety rule 14).
func (m *Manager) AdmitRanges(key base.Key, extents []base.Extent) error {
	return m.sendRanges(key, extents, func(client control.Client, ctx context.Context, ranges []control.KeyRanges) error {
		return client.Admit(ctx, control.Admissions{WritableRanges: ranges})
	})
}

// WithdrawRanges returns once no write under key can land in the storage of extents.
func (m *Manager) WithdrawRanges(key base.Key, extents []base.Extent) error {
	return m.sendRanges(key, extents, control.Client.Withdraw)
}

// sendRanges calls send for the primary of each unit of extents, until it succeeds.
func (m *Manager) sendRanges(key base.Key, extents []base.Extent, send func(control.Client, context.Context, []control.KeyRanges) error) error {
	ctx := m.leader.Context()
	var unitErrors []error
	for id, ranges := range groupByUnit(extents) {
		timeout := requestTimeout
		_, err := m.waitForLink(ctx, id, func(l *link, unit metadata.Unit) bool {
			primary := l.findServingPrimary(unit)
			if primary == nil {
				return false
			}
			primary.requestMutex.Lock()
			defer primary.requestMutex.Unlock()
			for _, batch := range splitWritableRanges([]control.KeyRanges{{Key: key, Ranges: ranges}}, maxRangesPerRequest) {
				err := primary.callWithRisingTimeout(ctx, &timeout, func(client control.Client, ctx context.Context) error { return send(client, ctx, batch) })
				if err != nil {
					l.logFailure(ctx, "cannot change the writable ranges of a stock client", err)
					return false
				}
			}
			return true
		})
		unitErrors = append(unitErrors, err)
	}
	return errors.Join(unitErrors...)
}
