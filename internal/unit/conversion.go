package unit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// A replica changes its engine between two instances of unit in one process. To the
// leader and the hosts that is a restart, with the same data or with an empty disk.

// conversionRetryInterval follows a failure, so that a replica does not stop or verify without a pause.
const conversionRetryInterval = 30 * time.Second

// The causes of a stop after which the store is replaced.
var (
	errDiscardStore = errors.New("replacing the store with an empty ring")
	errCopyStore    = errors.New("copying the store to a ring")
)

// conversionState is guarded by unit.mutex, apart from its first three fields, which are constant.
type conversionState struct {
	engine               store.Engine
	storeOptions         store.Options
	verificationRequests chan struct{}
	// requestedID is the latest control.ConversionRequest.VerificationID, and verifiedID that of verifiedEpoch.
	requestedID, verifiedID uint64
	verifiedEpoch           control.Epoch
	cancelVerification      context.CancelFunc // Nil before the first.
	failure                 error
	failureTime             time.Time
}

func (c *conversionState) recordFailure(err error) { c.failure, c.failureTime = err, time.Now() }

// getRecentFailure returns nil once the next attempt is due.
func (c *conversionState) getRecentFailure() error {
	if time.Since(c.failureTime) > conversionRetryInterval {
		return nil
	}
	return c.failure
}

func (c *conversionState) getStatus() control.ConversionStatus {
	status := control.ConversionStatus{VerifiedEpoch: c.verifiedEpoch, VerificationID: c.verifiedID}
	if err := c.getRecentFailure(); err != nil {
		status.Error = err.Error()
	}
	return status
}

// openStore sets u.store. A conversion overrides store_engine.
func (u *unit) openStore(options store.Options) (err error) {
	if u.state.HasBegunConversion {
		options.Engine = store.EngineAutomatic
	}
	if err := store.RemoveSpare(options.Directory); err != nil {
		return err
	}
	u.store, err = store.Open(options)
	u.conversion = conversionState{engine: store.GetEngine(u.store), storeOptions: options, verificationRequests: make(chan struct{}, 1)}
	return err
}

// replaceStore does what the cause of the stop asks for. The store must be closed. After an error it is unchanged.
func (u *unit) replaceStore(ctx context.Context, cause error) error {
	u.node.Logger.Info("converting the store", "method", cause)
	options := u.conversion.storeOptions
	if errors.Is(cause, errDiscardStore) {
		return store.ReplaceWithEmptyRing(options)
	}
	return store.ReplaceWithRingCopy(ctx, options)
}

// discardStore stops a secondary that has resigned, unless it may be in sync or need not be converted now. The caller holds roleMutex.
func (u *unit) discardStore() error {
	u.mutex.Lock()
	isDue := u.state.IsResynchronizing && u.conversion.engine != store.EngineRing && u.conversion.getRecentFailure() == nil
	if isDue { // These are durable before the store is empty, so it never passes for the unit's data.
		u.state.Shared.Designator, u.state.Divergence = newDesignator(), nil
		u.state.RollbackEvidence, u.state.MissingCounter = "the store was emptied for its conversion", 0
	}
	u.mutex.Unlock()
	if !isDue {
		return nil
	}
	u.isShutDown = true
	return errors.Join(u.stopForConversion(errDiscardStore), errDiscardStore)
}

func (u *unit) stopForConversion(cause error) error {
	u.mutex.Lock()
	u.state.HasBegunConversion = true
	u.mutex.Unlock()
	err := u.saveState()
	if err == nil {
		u.stop(cause)
	}
	return err
}

// applyConversionRequest runs check under the mutex, if request is current and an attempt is due.
func (u *unit) applyConversionRequest(request *control.ConversionRequest, check func() error) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	switch err := errors.Join(u.observeLeaderLocked(request.Stamp), u.conversion.getRecentFailure()); {
	case err != nil:
		return err
	case request.ProcessID != u.processID:
		return fmt.Errorf("%w: the unit has restarted", control.ErrOutOfOrder)
	case !u.isServing:
		return control.ErrNotReconciled
	}
	return check()
}

// convertStore implements control.Client.ConvertStore.
func (u *unit) convertStore(request *control.ConversionRequest) error {
	err := u.applyConversionRequest(request, func() error {
		if u.assignment.Peer != (control.Replica{}) || u.conversion.engine == store.EngineRing {
			return fmt.Errorf("%w: the replica has a mirror, or is already converted", control.ErrOutOfOrder)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return u.stopForConversion(errCopyStore)
}

// requestVerification implements control.Client.VerifyPair.
func (u *unit) requestVerification(request *control.ConversionRequest) error {
	return u.applyConversionRequest(request, func() error {
		if c := &u.conversion; c.requestedID != request.VerificationID {
			if c.requestedID, c.verifiedEpoch = request.VerificationID, 0; c.cancelVerification != nil {
				c.cancelVerification()
			}
		}
		select {
		case u.conversion.verificationRequests <- struct{}{}:
		default:
		}
		return nil
	})
}

func (u *unit) runVerifications(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-u.conversion.verificationRequests:
			u.verifyPair(ctx)
		}
	}
}

func (u *unit) verifyPair(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	before := u.volume.GetStatus()
	u.mutex.Lock()
	id := u.conversion.requestedID
	u.conversion.cancelVerification = cancel
	isDue := before.State == control.MirrorSynchronized && before.Epoch != u.conversion.verifiedEpoch && u.conversion.getRecentFailure() == nil
	u.mutex.Unlock()
	if !isDue {
		return
	}
	err := u.volume.VerifyPair(ctx)
	after := u.volume.GetStatus()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if after.State != before.State || after.Epoch != before.Epoch || ctx.Err() != nil {
		return // The leader asks again.
	}
	if err != nil {
		u.node.Logger.Error("cannot verify the pair for its conversion", "error", err)
		u.conversion.recordFailure(err)
		return
	}
	u.conversion.verifiedEpoch, u.conversion.verifiedID = before.Epoch, id
}
