// Package retry decides which failures of a client are repeated, and after what delay.
package retry

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
	"github.com/fencefs/fencefs/internal/wait"
)

// ErrTransient marks a failure that a later attempt may not have.
var ErrTransient = errors.New("temporary failure")

// IsRevocation reports whether err shows that the key, or state held under it, is gone.
func IsRevocation(err error) bool {
	return errors.Is(err, companion.ERR_KEY_REVOKED) || nfsclient.HasStatus(err,
		nfsv4.NFS4ERR_BAD_STATEID, nfsv4.NFS4ERR_EXPIRED, nfsv4.NFS4ERR_ADMIN_REVOKED, nfsv4.NFS4ERR_DELEG_REVOKED)
}

var transientErrors = []error{
	ErrTransient, nfsclient.ErrSessionExpired, nfsclient.ErrVerifierChanged, companion.ERR_DELAY, companion.ERR_STALE_CLIENT,
}

// IsTransient reports whether the call that failed with err should be repeated.
func IsTransient(err error) bool {
	return slices.ContainsFunc(transientErrors, func(target error) bool { return errors.Is(err, target) }) ||
		IsRevocation(err) ||
		nfsclient.HasStatus(err, nfsv4.NFS4ERR_DELAY, nfsv4.NFS4ERR_GRACE, nfsv4.NFS4ERR_OLD_STATEID,
			nfsv4.NFS4ERR_LAYOUTTRYLATER, nfsv4.NFS4ERR_RECALLCONFLICT, nfsv4.NFS4ERR_RETURNCONFLICT, nfs.StatusSpaceReturning)
}

const (
	minDelay = time.Millisecond
	maxDelay = 200 * time.Millisecond
)

// Backoff is the delay before the next attempt. It starts at zero and then doubles.
type Backoff time.Duration

// Wait sleeps for the delay, or until ctx ends, and raises it.
func (b *Backoff) Wait(ctx context.Context) {
	wait.Sleep(ctx, time.Duration(*b))
	*b = min(max(2**b, Backoff(minDelay)), Backoff(maxDelay))
}

// Do repeats attempt until its error is not transient or ctx ends.
func Do(ctx context.Context, attempt func() error) error {
	for delay := Backoff(0); ctx.Err() == nil; delay.Wait(ctx) {
		if err := attempt(); !IsTransient(err) {
			return err
		}
	}
	return context.Cause(ctx)
}
