package adminapi

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"net/http"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

// A request with a key takes effect at most once. Its key is recorded by the command that is its effect. A server
// executes one request with that key at a time, and reads the state after it has the key's lock. A proposal of an
// earlier term is applied before the leader's first read, or never.

const keyHashBytes = 16

type idempotencyKey struct{}

// keyLocks has a channel for each key whose request is being executed, which is closed at its end.
type keyLocks struct{ channels sync.Map }

func (k *keyLocks) lockKey(ctx context.Context, key string) (unlock func(), err error) {
	released := make(chan struct{})
	for {
		holder, isHeld := k.channels.LoadOrStore(key, released)
		if !isHeld {
			return func() {
				k.channels.Delete(key)
				close(released)
			}, nil
		}
		select {
		case <-holder.(chan struct{}):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// acceptKey returns the request's key if the cluster can record it, and says so in the response's header.
func (c Config) acceptKey(writer http.ResponseWriter, request *http.Request, repeat admin.RepeatRule) (string, error) {
	key := request.Header.Get(admin.KeyHeader)
	if len(key) > admin.MaxKeyLength {
		return "", newError(http.StatusBadRequest, "%s has %d bytes, expected at most %d", admin.KeyHeader, len(key), admin.MaxKeyLength)
	}
	if key == "" || repeat != admin.Keyed {
		return "", nil
	}
	if c.Store.GetClusterVersion() >= base.ClusterVersion8 { // It never falls, so the leader's is as high.
		writer.Header().Set(admin.KeyRecordedHeader, "true")
	}
	return key, nil
}

// addKeyedChange is addChange for an admin.Keyed endpoint, whose execute calls coordinator.ProposeEffect.
// listLayeredNames, unless nil, returns the images or snapshots whose images get a layer from a request.
func addKeyedChange[Request any](
	r router, endpoint admin.Endpoint[Request, admin.Empty], execute func(leader, context.Context, Request) error, listLayeredNames func(Request) []string,
) {
	addChange(r, endpoint, func(l leader, ctx context.Context, request Request) error {
		key, _ := ctx.Value(idempotencyKey{}).(string)
		if key == "" || l.state.GetClusterVersion() < base.ClusterVersion8 {
			return execute(l, ctx, request)
		}
		arguments, err := json.Marshal(request)
		if err != nil {
			return err
		}
		keyHash := sha256.Sum256([]byte(key))
		current := metadata.AdminRequest{Key: string(keyHash[:keyHashBytes]), Digest: xxhash.Sum64(append(arguments, endpoint.Path...))}
		switch recorded, isRecorded := l.state.FindAdminRequest(current.Key); {
		case !isRecorded:
			return execute(l, coordinator.WithAdminRequest(ctx, current), request)
		case recorded != current:
			return newConflictError(admin.CodeKeyReused, "%s %q belongs to another operation or other arguments; use a new key", admin.KeyHeader, key)
		case listLayeredNames == nil:
			return l.CompleteRepeatedChange(ctx, nil)
		default:
			return l.CompleteRepeatedChange(ctx, l.listImageIDs(listLayeredNames(request)))
		}
	})
}

// listImageIDs returns the image of each IMAGE or IMAGE@SNAP, if it still exists.
func (l leader) listImageIDs(names []string) (ids []base.FileID) {
	for _, name := range names {
		imageName, _ := admin.SplitSnapshotName(name)
		if image, err := l.lookupImage(imageName); err == nil {
			ids = append(ids, image.ID)
		}
	}
	return ids
}
