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

// keepConfigured reconciles the process when it needs it, and admits new keys in between.
func (r *replica) keepConfigured(ctx context.Context) {
	l := r.link
	var reconciledVersion uint64
	hasReconciled, timeout := false, requestTimeout
	l.runSteps(ctx, func(unit metadata.Unit, _ bool) {
		status := r.getStatus()
		// The history's id is part of the version, since a reconciliation stores the one that an upgrade assigns.
		version := l.hostsVersion.Load() + l.deferralCount.Load() + uint64(l.leader.GetHistory().ID) + uint64(l.getIdentity(unit, true).SuspectFlushCounter)
		version += uint64(l.leader.GetClusterVersion()) // It decides whether records are permitted.
		switch {
		case status == nil || !slices.Contains(unit.Replicas, r.address):
		case len(r.listAwaitedHosts(unit)) > 0:
		case l.isDiscardDue(unit, r.address) && l.findServingPrimary(unit) == nil:
		case !hasReconciled || version != reconciledVersion || status.NeedsReconcile(l.leader.Term(), getAssignedSet(unit).Epoch):
			// A primary whose reconciliation waits for a lost secondary serves with ReconciledTerm 0. Each of its
			// statuses extends witnessDeadline, so mayResume would withhold the next epoch from it for ever.
			isServing := status.IsServing && !mutation.IsDisabled(mutation.ReconcileServingPrimary)
			if hasRestarted := status.ReconciledTerm == 0 && !isServing; !hasRestarted || r.mayResume(unit) {
				err := r.callWithRisingTimeout(ctx, &timeout, func(client control.Client, ctx context.Context) error {
					return r.reconcile(ctx, client, unit, status.ProcessID)
				})
				hasReconciled, reconciledVersion = err == nil, version
				l.logFailure(ctx, "cannot reconcile replica "+r.address.Name, err)
			}
		case l.findServingPrimary(unit) == r:
			l.logFailure(ctx, "cannot admit keys", r.admitNewKeys(ctx))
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

func (r *replica) reconcile(ctx context.Context, client control.Client, unit metadata.Unit, processID uint64) error {
	l := r.link
	ctx, cancel := l.cancelUnless(ctx, func(current metadata.Unit) bool { return current.Mirror.Epoch == unit.Mirror.Epoch })
	defer cancel()
	r.requestMutex.Lock()
	defer r.requestMutex.Unlock()
	state := l.leader.Clone()
	request := control.ReconcileRequest{
		ProcessID:      processID,
		Identity:       l.getIdentity(unit, true),
		ReceiptKey:     l.config.deriveReceiptKey(unit),
		Admissions:     l.listAdmissions(state),
		HighestKey:     state.HighestKey(),
		Mirror:         getAssignment(unit, r.address),
		DiscardsStore:  l.isDiscardDue(unit, r.address) && l.findServingPrimary(unit) != nil,
		PermitsRecords: state.GetClusterVersion() >= base.ClusterVersion7,
	}
	status, err := sendReconciliation(ctx, client, request, maxRangesPerRequest)
	if err != nil {
		return err
	}
	r.recordStatus(status, time.Now())
	r.setAdmittedKey(request.HighestKey)
	return nil
}

// listAdmissions returns everything that the unit should accept.
func (l *link) listAdmissions(state *metadata.State) (admissions control.Admissions) {
	admissions.Initiators = []control.Initiator{l.config.newServerInitiator(fenceInitiatorName), l.config.newServerInitiator(dataInitiatorName)}
	for _, host := range state.ListHosts() {
		if login := l.GetHostLogin(host); login.Name != "" && !host.Removed {
			admissions.Initiators = append(admissions.Initiators, login)
		}
	}
	for _, client := range state.ListKeyHolders() {
		if _, isAdmitted := l.addGrant(&admissions, state, client); !isAdmitted || !client.Stock {
			continue
		}
		var extents []base.Extent
		for _, layout := range state.ListKeyLayouts(client.Key) {
			extents = append(extents, state.ListWritableExtents(layout, base.WholeFile())...)
		}
		admissions.WritableRanges = append(admissions.WritableRanges, control.KeyRanges{Key: client.Key, Ranges: groupByUnit(extents)[l.id]})
	}
	return admissions
}

// addGrant adds the key of client to admissions, if its host can log in, and returns that login.
func (m *Manager) addGrant(admissions *control.Admissions, state *metadata.State, client metadata.Client) (login control.Initiator, isAdded bool) {
	host, _ := state.GetHost(client.Host)
	if login = m.GetHostLogin(host); login.Name != "" {
		admissions.Grants = append(admissions.Grants, control.Grant{Key: client.Key, InitiatorName: login.Name, IsStock: client.Stock})
	}
	return login, login.Name != ""
}

// admitNewKeys admits, in one request, the keys issued since the last one.
func (r *replica) admitNewKeys(ctx context.Context) error {
	r.requestMutex.Lock()
	defer r.requestMutex.Unlock()
	var admissions control.Admissions
	admittedKey, highestKey := r.getAdmittedKey(), base.Key(0)
	r.link.leader.View(func(state *metadata.State) {
		highestKey = state.HighestKey()
		for key := admittedKey + 1; key <= highestKey; key++ {
			if client, isLive := state.FindKeyHolder(key); isLive {
				if login, isAdded := r.link.addGrant(&admissions, state, client); isAdded {
					admissions.Initiators = append(admissions.Initiators, login)
				}
			}
		}
	})
	if highestKey == admittedKey {
		return nil
	}
	if err := r.client.Admit(ctx, admissions); err != nil {
		return err
	}
	r.setAdmittedKey(highestKey)
	return nil
}

func (r *replica) getAdmittedKey() base.Key {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.admittedKey
}

func (r *replica) setAdmittedKey(key base.Key) {
	r.mutex.Lock()
	r.admittedKey = key
	r.mutex.Unlock()
	r.link.leader.NotifyChange()
}

// acceptsKey reports whether the unit answers the leader and lets key register.
func (l *link) acceptsKey(unit metadata.Unit, key base.Key) bool {
	primary := l.findServingPrimary(unit)
	return l.fenceSession.Load() != nil && (unit.ThirdParty || primary != nil && primary.getAdmittedKey() >= key)
}

// WaitForAdmission returns a unit once it answers the leader and lets key register.
func (m *Manager) WaitForAdmission(ctx context.Context, id base.UnitID, key base.Key) (metadata.Unit, error) {
	return m.waitForLink(ctx, id, func(l *link, unit metadata.Unit) bool {
		return l.acceptsKey(unit, key) && (!unit.ThirdParty || l.hasLiveSession(ctx))
	})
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
		_, err := m.waitForLink(ctx, id, func(l *link, unit metadata.Unit) bool {
			primary := l.findServingPrimary(unit)
			if primary == nil || primary.getAdmittedKey() < key {
				return false
			}
			primary.requestMutex.Lock()
			defer primary.requestMutex.Unlock()
			for _, batch := range splitWritableRanges([]control.KeyRanges{{Key: key, Ranges: ranges}}, maxRangesPerRequest) {
				err := send(primary.client, ctx, batch)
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
