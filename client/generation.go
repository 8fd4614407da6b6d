package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// The operator's --force recalls the layouts of an ordinary file, makes its opens read-only, and starts a new
// generation. The next OPEN for writing gives the whole client its access back. So the step that sends it also
// fetches the generation, and ends the Files of earlier ones before any other request can start.
//
// A forced rollback or shrink does the same to the readers of an image. Their opens then get no layout,
// but they could use that of a later File. So its Open ends them, as does their own next OPEN.

var errGenerationEnded = fmt.Errorf("%w: the operator has revoked this use of the file", ErrOwnershipLost)

// Generation counts how often the operator had revoked the writers of an ordinary file, or with OpenOptions.ReadOnly
// the readers of an image, when the File was opened. It is 0 for any other File.
func (f *File) Generation() uint64 {
	f.inode.mutex.Lock()
	defer f.inode.mutex.Unlock()
	return f.generation
}

// fetchGeneration follows an OPEN of f. After an error, that open permits no request.
func (f *File) fetchGeneration(session *nfsclient.Session) (uint64, error) {
	ctx := f.inode.client.lifetime
	if f.isReadOnly {
		return f.inode.fetchReaderGeneration(ctx, session)
	}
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

func (n *inode) fetchReaderGeneration(ctx context.Context, session *nfsclient.Session) (uint64, error) {
	generation, err := session.Companion.GetGeneration(ctx, session.ClientID, n.id, nil)
	if errors.Is(err, companion.ERR_NOT_FOUND) { // A server of release 0.4.0 revokes no reader.
		return 0, nil
	}
	return generation, err
}

// checkReaders ends an Open of f, which may be a reader itself.
func (f *File) checkReaders(ctx context.Context) error {
	n := f.inode
	n.mutex.Lock()
	index := slices.IndexFunc(n.files, func(other *File) bool {
		return other.isReadOnly && (other == f || !f.isReadOnly && other.hasGeneration)
	})
	if index < 0 {
		n.mutex.Unlock()
		return nil
	}
	reader := n.files[index]
	n.mutex.Unlock()
	return n.client.callServer(ctx, func(session *nfsclient.Session) error {
		generation, err := n.fetchReaderGeneration(ctx, session)
		if err == nil {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			n.recordGeneration(reader, generation)
		}
		return err
	})
}

// recordGeneration stores the result of fetchGeneration for opened.
func (n *inode) recordGeneration(opened *File, generation uint64) {
	if !opened.hasGeneration {
		opened.generation, opened.hasGeneration = generation, true
	}
	for _, file := range n.files {
		if file.isReadOnly == opened.isReadOnly && file.hasGeneration && file.generation < generation {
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
