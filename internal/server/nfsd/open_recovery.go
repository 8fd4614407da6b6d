package nfsd

import (
	"errors"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// maxRefusedOpens bounds a session's refusedOpens. An evicted open is refused once more.
const maxRefusedOpens = 256

// refusedOpens lists the opens of a session whose last result was NFS4ERR_STALE.
//
// A Linux mount that has had NFS4ERR_INVAL from an OPEN recovers lost opens by name, with the arguments
// of a new open. Only its reaction to NFS4ERR_STALE differs: it abandons a recovery, and repeats a new open.
type refusedOpens struct {
	mutex sync.Mutex
	keys  []openKey
}

type openKey struct {
	file  base.FileID
	owner string
}

// mayBeRecovery reports whether command, whose name is resolved, may be Linux's recovery of a lost open.
func (r *refusedOpens) mayBeRecovery(command metadata.OpenFile) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return command.CreateMode == metadata.NoCreate && metadata.IsLinuxOwner(command.Owner) && !slices.Contains(r.keys, openKey{command.File, command.Owner})
}

func (r *refusedOpens) recordResult(command metadata.OpenFile, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := openKey{command.File, command.Owner}
	if err == nil && command.Access&metadata.ShareWrite != 0 {
		r.keys = slices.DeleteFunc(r.keys, func(other openKey) bool { return other == key })
	} else if errors.Is(err, metadata.ErrStaleFile) {
		r.keys = append(r.keys[max(0, len(r.keys)-maxRefusedOpens+1):], key)
	}
}
