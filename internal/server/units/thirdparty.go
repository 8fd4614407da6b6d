package units

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/pathmtu"
	"github.com/fencefs/fencefs/internal/server/fence"
)

func (l *link) newFenceDevice(session *initiator.Session) fence.Device {
	device := fenceDevice{session, base.LeaderKey(l.leader.Term())}
	if unit, _, _ := l.getUnit(l.id); unit.ThirdParty {
		return thirdPartyFenceDevice{device, l}
	}
	return device
}

// thirdPartyFenceDevice logs in as a host before it preempts that host's key. The login
// ends the host's session. It also makes Linux LIO activate a registration that it has
// restored at a restart, which until then neither READ KEYS lists nor a preempt removes.
type thirdPartyFenceDevice struct {
	fenceDevice
	link *link
}

func (d thirdPartyFenceDevice) PreemptAndAbort(ctx context.Context, victim base.Key) error {
	var pending metadata.Fence
	d.link.leader.View(func(state *metadata.State) { pending, _ = state.FindFence(victim) })
	closeSession, err := d.link.replaceHostSession(ctx, pending.Host, victim)
	if err != nil {
		return err
	}
	defer closeSession()
	return d.fenceDevice.PreemptAndAbort(ctx, victim)
}

// replaceHostSession ends the session in which a host uses key, by logging in as that host.
func (l *link) replaceHostSession(ctx context.Context, hostName string, key base.Key) (closeSession func(), err error) {
	var host metadata.Host
	var unit metadata.Unit
	l.leader.View(func(state *metadata.State) {
		host, _ = state.GetHost(hostName)
		unit, _ = state.GetUnit(l.id)
	})
	if host.Name == "" || host.IsOperatorDefined() { // A stock client gets no layouts here.
		return func() {}, nil
	}
	login := l.config.newLoginConfig(unit, l.GetHostLogin(host), key)
	login.Dial, login.SilenceTimeout = l.config.Dial, requestTimeout
	session, err := initiator.Login(pathmtu.WithoutProbe(ctx), login)
	if err != nil {
		return nil, fmt.Errorf("end the session of host %q: %w", host.Name, err)
	}
	return session.Close, nil
}

// endHostSessions follows a wrong disk, which a target can map without ending a session. A host verifies its next one.
func (l *link) endHostSessions(ctx context.Context) error {
	hostsByKey := map[base.Key]string{}
	l.leader.View(func(state *metadata.State) {
		for _, client := range state.ListKeyHolders() {
			hostsByKey[client.Key] = client.Host
		}
		for _, pending := range state.ListFences() {
			hostsByKey[pending.Key] = pending.Host
		}
	})
	for key, hostName := range hostsByKey {
		closeSession, err := l.replaceHostSession(ctx, hostName, key)
		if err != nil {
			return err
		}
		closeSession()
	}
	return nil
}

// removeDeposedKeys preempts the keys that a deposed leader has registered on a third-party unit
// since the takeover. It never uses them. While there is a data session, this leader has no ProbeKey.
func (l *link) removeDeposedKeys(ctx context.Context, session *initiator.Session) error {
	if unit, _, _ := l.getUnit(l.id); !unit.ThirdParty || l.dataSession.Load() == nil {
		return nil
	}
	l.fenceRequestTime.CompareAndSwap(nil, new(time.Now())) // The next probe clears it.
	keys, err := session.ReadKeys(ctx)
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		if term, isLeader := key.LeaderTerm(); key != ProbeKey && (!isLeader || term >= l.leader.Term()) {
			continue
		}
		if err := l.leader.ReadIndex(ctx); err != nil { // A ProbeKey could be the next leader's.
			return err
		}
		err = errors.Join(err, session.PreemptAndAbort(ctx, base.LeaderKey(l.leader.Term()), key))
	}
	return err
}

// PreemptAllKeys makes key the only registration of a third-party unit, and the holder of its reservation.
func PreemptAllKeys(ctx context.Context, session *initiator.Session, key base.Key) error {
	device := fenceDevice{session, key}
	err := device.Register(ctx)
	if err != nil {
		return err
	}
	keys, err := device.ReadKeys(ctx)
	for _, victim := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		if victim != device.key {
			err = errors.Join(err, device.PreemptAndAbort(ctx, victim))
		}
	}
	return errors.Join(err, device.Reserve(ctx), device.Flush(ctx))
}
