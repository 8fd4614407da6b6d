package session

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/client/internal/receipts"
	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/fairness"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/pathmtu"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// unitSilenceTimeout ends a session whose unit answers neither commands nor pings.
	unitSilenceTimeout = 1200 * time.Millisecond
	// portalLookupTimeout bounds the wait for the server before a login at the last known portals.
	portalLookupTimeout = 2 * time.Second
	// fallbackTimeout is how long logins must fail, at a unit that the server
	// reaches, before its data goes through the server.
	fallbackTimeout = time.Second
	// urgentLoginTimeout replaces fallbackTimeout while another host waits for a layout.
	urgentLoginTimeout = 500 * time.Millisecond
	// promotionPollInterval is the time between portal lookups during a login at a mirrored unit.
	promotionPollInterval = 200 * time.Millisecond
	// ProbeInterval is the time between logins at an unreachable unit.
	ProbeInterval = time.Second

	maxIdentificationSize = 4096
)

// ErrUnreachable means that the server reaches a unit and this host does not,
// and that no command of the current epoch can be outstanding there.
var ErrUnreachable = fmt.Errorf("%w: unit is unreachable from this host", retry.ErrTransient)

// errUnusableUnit is the cause of a login that has succeeded, but permits no direct I/O.
var errUnusableUnit = errors.New("this host cannot use the logical unit")

// unit is what the client remembers about a unit across epochs.
type unit struct {
	receipts      *receipts.Unit
	lastSession   atomic.Pointer[initiator.Session]
	isUnreachable atomic.Bool
	isThirdParty  atomic.Bool
	flows         fairness.Tracker // Of the files.
}

func (m *Manager) getUnit(id base.UnitID) *unit {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.units[id] == nil {
		m.units[id] = &unit{receipts: m.receipts.GetUnit(id)}
	}
	return m.units[id]
}

// nexus is the registration of one epoch's key on one unit. Its successive
// sessions share an ISID, so each login settles the commands of the one before
// (safety rule 6).
type nexus struct {
	epoch *Epoch
	id    base.UnitID
	unit  *unit

	mutex   sync.Mutex
	attempt *loginAttempt // The newest, running or not. It is nil before the first, and after a logout.
	isIdle  bool          // No file has needed the unit since the last LogOutOfIdleUnits.

	// Owned by the running attempt.
	parameters       *companion.UnitLogin
	isKeyConfirmed   bool // Commands may have been sent.
	isRegistered     bool // It is cleared before a logout.
	unreachableSince time.Time
}

type loginAttempt struct {
	reachedByServer chan struct{} // Closed once the server has said that the unit answers.
	// isAuthenticated proves that this host reaches the unit, even if the login then times out behind a slow disk.
	isAuthenticated atomic.Bool
	done            chan struct{}
	session         *initiator.Session
	err             error
}

// hasFailed reports whether the attempt is over and has left no live session.
func (a *loginAttempt) hasFailed() bool {
	select {
	case <-a.done:
		return a.err != nil || a.session.Err() != nil
	default:
		return false
	}
}

func (e *Epoch) getNexus(id base.UnitID) *nexus {
	unit := e.manager.getUnit(id)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.nexuses[id] == nil {
		e.nexuses[id] = &nexus{epoch: e, id: id, unit: unit}
	}
	return e.nexuses[id]
}

// GetUnitSession returns a live session to a unit, making at most one attempt to log in.
func (e *Epoch) GetUnitSession(id base.UnitID) (*initiator.Session, error) {
	x := e.getNexus(id)
	attempt := x.startLogin()
	if x.unit.isUnreachable.Load() {
		return nil, ErrUnreachable // The attempt goes on as a probe.
	}
	<-attempt.done
	return attempt.session, attempt.err
}

// IsThirdParty reports whether a login has shown that a unit is not one of the cluster's own.
func (e *Epoch) IsThirdParty(id base.UnitID) bool { return e.manager.getUnit(id).isThirdParty.Load() }

// WaitForSettlement waits for one attempt to log in at a unit. If only this host fails to
// reach the unit while isUrgent holds, it settles the old session by retiring the key.
func (e *Epoch) WaitForSettlement(id base.UnitID, isUrgent func() bool) {
	attempt := e.getNexus(id).startLogin()
	select {
	case <-attempt.reachedByServer:
	case <-attempt.done:
	}
	for {
		select {
		case <-attempt.done:
			return
		case <-time.After(urgentLoginTimeout):
			if !attempt.isAuthenticated.Load() && isUrgent() {
				e.Revoke(ErrUnreachable)
			}
		}
	}
}

// startLogin returns the current attempt, or starts one if that has failed.
func (x *nexus) startLogin() *loginAttempt {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isIdle = false; x.attempt == nil || x.attempt.hasFailed() {
		attempt := &loginAttempt{reachedByServer: make(chan struct{}), done: make(chan struct{})}
		x.attempt = attempt
		go func() {
			defer close(attempt.done)
			attempt.session, attempt.err = x.connect(attempt)
			x.epoch.CheckRevocation(attempt.err)
		}()
	}
	return x.attempt
}

func (x *nexus) connect(attempt *loginAttempt) (*initiator.Session, error) {
	parameters, lookupError := x.fetchParameters(x.epoch.Lifetime)
	x.parameters = cmp.Or(parameters, x.parameters)
	if lookupError == nil {
		close(attempt.reachedByServer)
	} else if x.parameters == nil || !errors.Is(lookupError, retry.ErrTransient) {
		return nil, lookupError
	}
	startTime := time.Now()
	session, err := x.logIn(attempt)
	if err != nil {
		isSlow := attempt.isAuthenticated.Load() && (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, io.EOF))
		x.recordLoginFailure(startTime, lookupError == nil && !isSlow, err)
		return nil, fmt.Errorf("%w: unit %d: %w", retry.ErrTransient, x.id, err)
	}
	err = x.establishKey(session)
	if errors.Is(err, errUnusableUnit) {
		x.recordLoginFailure(startTime, lookupError == nil, err)
	} else {
		x.unreachableSince = time.Time{}
	}
	if err != nil {
		session.Close()
		return nil, fmt.Errorf("%w: unit %d: %w", retry.ErrTransient, x.id, err)
	}
	if x.unit.isUnreachable.Swap(false) {
		x.epoch.manager.config.Logger.Info("returning to direct I/O", "unit", x.id)
	}
	return session, nil
}

// fetchParameters asks for the current portals. It succeeds only if the server reaches the unit.
func (x *nexus) fetchParameters(ctx context.Context) (*companion.UnitLogin, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, portalLookupTimeout, retry.ErrTransient)
	defer cancel()
	units, err := x.epoch.Server.Companion.GetUnits(ctx, x.epoch.Server.ClientID, x.epoch.Key, x.id)
	if err == nil && len(units) != 1 {
		err = fmt.Errorf("server listed %d units, expected 1", len(units))
	}
	if err != nil {
		return nil, fmt.Errorf("look up unit %d: %w", x.id, err)
	}
	return &units[0], nil
}

// logIn opens a session that ends with the epoch.
func (x *nexus) logIn(attempt *loginAttempt) (*initiator.Session, error) {
	ctx, cancel := context.WithCancelCause(x.epoch.Lifetime)
	defer cancel(nil)
	if len(x.parameters.Portals) > 1 {
		go x.cancelOnPromotion(ctx, x.parameters.Portals[0], cancel)
	}
	leaderReceipt := base.FlushReceipt{Counter: base.FlushCounter(x.parameters.FlushCounter), Signature: x.parameters.FlushSignature}
	receipt, storeReceipt := cmp.Or(x.unit.receipts.GetReceipt(), leaderReceipt), x.unit.receipts.RaiseReceipt
	if len(x.parameters.ChapSecret) == 0 { // Only the cluster's own units have a secret for each host.
		receipt, storeReceipt = base.FlushReceipt{}, nil // See startStamping.
		ctx = pathmtu.WithoutProbe(ctx)
		x.unit.isThirdParty.Store(true)
	}
	session, err := initiator.Login(ctx, initiator.Config{
		InitiatorName:         x.parameters.InitiatorName,
		TargetName:            x.parameters.TargetName,
		Portals:               x.parameters.Portals,
		LUN:                   uint16(x.parameters.Lun),
		ISID:                  iscsi.NewISID(x.epoch.Key),
		CHAP:                  initiator.CHAP{Name: x.parameters.ChapName, Secret: string(x.parameters.ChapSecret)},
		Responder:             x.getResponder(),
		ObserveAuthentication: func() { attempt.isAuthenticated.Store(true) },
		FlushReceipt:          receipt,
		StoreFlushReceipt:     storeReceipt,
		LeaderReceipt:         leaderReceipt,
		SilenceTimeout:        unitSilenceTimeout,
		Dial:                  x.epoch.manager.config.DialUnit,
	})
	if err != nil {
		return nil, err
	}
	x.unit.lastSession.Store(session)
	go func() {
		select {
		case <-x.epoch.Lifetime.Done():
			session.Close()
		case <-session.Done():
		}
	}()
	return session, nil
}

// getResponder returns nil unless the unit needs CHAP and the server keeps its secret.
func (x *nexus) getResponder() initiator.Responder {
	if x.parameters.ChapName == "" || len(x.parameters.ChapSecret) > 0 {
		return nil
	}
	return func(ctx context.Context, identifier byte, challenge []byte) ([]byte, error) {
		return x.epoch.Server.Companion.AnswerChallenge(ctx, x.epoch.Server.ClientID, x.epoch.Key, x.id, identifier, challenge)
	}
}

// cancelOnPromotion ends a login at a silent primary once its mirror has replaced it.
func (x *nexus) cancelOnPromotion(ctx context.Context, primary string, cancel context.CancelCauseFunc) {
	for wait.Sleep(ctx, promotionPollInterval); ctx.Err() == nil; wait.Sleep(ctx, promotionPollInterval) {
		if current, err := x.fetchParameters(ctx); err == nil && slices.Index(current.Portals, primary) != 0 {
			cancel(fmt.Errorf("portal %s is no longer the primary", primary))
		}
	}
}

// establishKey makes session usable for I/O. A fence may come between the issue
// of a key and its registration, so the server confirms the key after it is
// registered (safety rule 3).
//
// A third-party target needs that at every login. After its restart it may have no
// reservation, or hide a registration from a fence until its initiator logs in. The
// login has ended the commands of earlier sessions, so registering again revives none.
func (x *nexus) establishKey(session *initiator.Session) error {
	ctx, key, server := x.epoch.Lifetime, x.epoch.Key, x.epoch.Server
	if mutation.IsDisabled(mutation.RetirePreemptedKey) || mutation.IsDisabled(mutation.ConfirmRegistration) {
		return session.Register(ctx, key)
	}
	// A standalone fencefs unit can be a third-party unit too. Only the cluster's own units give a host a secret.
	if x.isRegistered && !session.IsThirdParty() && len(x.parameters.ChapSecret) > 0 {
		// This also clears the unit attentions of a new session.
		return session.ExecuteRetrying(ctx, &new(extentio.CommandList).AddKeyCheck(x.id)[0].Command)
	}
	if err := x.verifyIdentity(session); err != nil {
		return err
	}
	if err := session.Register(ctx, key); err != nil {
		return fmt.Errorf("register key %v: %w", key, err)
	}
	if err := server.Companion.ConfirmKey(ctx, server.ClientID, key); err != nil {
		return fmt.Errorf("confirm key %v: %w", key, err)
	}
	if x.unit.isThirdParty.Load() {
		if err := x.startStamping(session); err != nil {
			return err
		}
	}
	x.isKeyConfirmed, x.isRegistered = true, true
	return nil
}

// verifyIdentity checks that session leads to the logical unit that layouts
// name (RFC 8154 §2.3.1), since a target may map LUNs differently for each initiator.
// The server answers only once it has seen, since the login, that the target has the current disk.
func (x *nexus) verifyIdentity(session *initiator.Session) error {
	volume, err := x.epoch.Server.GetDeviceInfo(x.epoch.Lifetime, base.NewDeviceID(x.id, x.epoch.Key))
	if err != nil {
		return err
	}
	inquiry := scsi.NewInquiryVPD(scsi.DeviceIdentificationPage, maxIdentificationSize)
	page, err := session.Query(x.epoch.Lifetime, inquiry, 0, maxIdentificationSize)
	if err == nil && !slices.ContainsFunc(scsi.ListUnitDesignators(page), func(candidate scsi.Designator) bool {
		return uint32(candidate.Type) == uint32(volume.DesignatorType) && bytes.Equal(candidate.Value, volume.Designator)
	}) {
		err = fmt.Errorf("%w: LUN %d at %s does not have designator %x", errUnusableUnit, x.parameters.Lun, session.Portal(), volume.Designator)
	}
	if err == nil && x.unit.isThirdParty.Load() {
		session.RequireDesignator(volume.Designator)
	}
	return err
}

// recordLoginFailure falls back to the server once only this host has failed to reach the unit for fallbackTimeout.
func (x *nexus) recordLoginFailure(startTime time.Time, suspectsPath bool, cause error) {
	if !suspectsPath || x.epoch.Lifetime.Err() != nil {
		x.unreachableSince = time.Time{}
		return
	}
	if x.unreachableSince.IsZero() {
		x.unreachableSince = startTime
	}
	failureDuration := time.Since(x.unreachableSince)
	if failureDuration < fallbackTimeout {
		return
	}
	// The server may have lost the unit since the login began. A lookup then waits
	// for the unit's return or a promotion, so only a prompt answer counts.
	ctx, cancel := context.WithTimeout(x.epoch.Lifetime, failureDuration/4)
	defer cancel()
	if current, err := x.fetchParameters(ctx); err != nil || !slices.Equal(current.Portals, x.parameters.Portals) {
		return
	}
	if x.isKeyConfirmed {
		// Without a new login, only a preempt settles the last session's commands.
		x.epoch.Revoke(ErrUnreachable)
	}
	if !x.unit.isUnreachable.Swap(true) {
		x.epoch.manager.config.Logger.Warn("falling back to I/O through the server", "unit", x.id, "error", cause)
	}
}
