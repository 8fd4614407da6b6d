package client

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// The operator's --force recalls the layouts of an ordinary file, makes its opens read-only, and starts a new
// generation. The next OPEN for writing gives the whole client its access back. So the step that sends it also
// fetches the generation, and ends the Files of earlier ones before any other request can start.

var errGenerationEnded = fmt.Errorf("%w: the operator has revoked the file's writers", ErrOwnershipLost)

// Generation counts how often the operator had revoked the writers of an ordinary file
// when the File was opened. It is 0 for an image, and with OpenOptions.ReadOnly.
func (f *File) Generation() uint64 {
	f.inode.mutex.Lock()
	defer f.inode.mutex.Unlock()
	return f.generation
}

// fetchGeneration follows an OPEN of f for writing. After an error, that open permits no write.
func (f *File) fetchGeneration(session *nfsclient.Session) (uint64, error) {
	ctx := f.inode.client.lifetime
	for delay := retry.Backoff(0); ; delay.Wait(ctx) {
		generation, err := session.Companion.GetGeneration(ctx, session.ClientID, f.inode.id, []byte(f.owner))
		switch {
		case errors.Is(err, companion.ERR_NOT_FOUND): // The operator has intervened since the OPEN.
			return 0, retry.ErrTransient
		case !errors.Is(err, companion.ERR_DELAY):
			return generation, err
		}
	}
}

// recordGeneration stores the result of fetchGeneration for opened.
func (n *inode) recordGeneration(opened *File, generation uint64) {
	if !opened.hasGeneration {
		opened.generation, opened.hasGeneration = generation, true
	}
	for _, file := range n.files {
		if file.hasGeneration && file.generation < generation {
			file.lossError = cmp.Or(file.lossError, errGenerationEnded)
		}
	}
}

// checkGeneration implements OpenOptions.ExpectedGeneration.
func (f *File) checkGeneration(expected *uint64) error {
	if expected != nil && *expected != f.Generation() {
		return errGenerationEnded
	}
	return nil
}
