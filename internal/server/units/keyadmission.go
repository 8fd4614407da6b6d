package units

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// A unit learns a host's login and key only when that host asks for the unit. The leader remembers no
// admission, so each request repeats it. A fence still preempts on every unit, and that retires the
// key whether or not it was admitted, so an admission that arrives later has no effect (safety rule 3).

// WaitForAdmission returns a unit once it answers the leader and lets key register.
func (m *Manager) WaitForAdmission(ctx context.Context, id base.UnitID, key base.Key) (metadata.Unit, error) {
	return m.waitForLink(ctx, id, func(l *link, unit metadata.Unit) bool {
		if l.fenceSession.Load() == nil {
			return false
		} else if unit.ThirdParty {
			return l.hasLiveSession(ctx)
		}
		primary := l.findServingPrimary(unit)
		return primary != nil && primary.admissions.submit(ctx, key) == nil
	})
}

// admitKeys admits those of keys that are live.
func (r *replica) admitKeys(ctx context.Context, keys []base.Key) error {
	l := r.link
	ctx, cancel := l.cancelUnless(ctx, func(unit metadata.Unit) bool { return unit.GetPrimary() == r.address })
	defer cancel()
	r.requestMutex.Lock()
	defer r.requestMutex.Unlock()
	var admissions control.Admissions
	l.leader.View(func(state *metadata.State) {
		for _, key := range keys {
			if holder, isLive := state.FindKeyHolder(key); isLive {
				l.addGrant(&admissions, state, holder)
			}
		}
	})
	err := r.client.Admit(ctx, admissions)
	l.logFailure(ctx, "cannot admit keys", err)
	return err
}
