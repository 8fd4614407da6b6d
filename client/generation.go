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
// A forced rollback or shrink does the same to the readers of any file, which have their own generation. Their opens then get no layout,
// but they could use that of a later File. So its Open ends them, as does their own next OPEN.

var errGenerationEnded = fmt.Errorf("%w: the operator has revoked this use of the file", ErrOwnershipLost)

// Generation counts how often the operator had revoked the file's readers when a read-only File
// was opened, or else the writers of an ordinary file. It is 0 for a writable image.
func (f *File) Generation() uint64 {
	f.inode.mutex.Lock()
	defer f.inode.mutex.Unlock()
	if f.readerGeneration != nil {
		return *f.readerGeneration
	}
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

// checkReaders follows an OPEN of f, and precedes its requests. It ends the readers that have been revoked, which may include f.
func (f *File) checkReaders(ctx context.Context, session *nfsclient.Session) error {
	n := f.inode
	generation, err := session.Companion.GetGeneration(ctx, session.ClientID, n.id, nil)
	if err != nil && !errors.Is(err, companion.ERR_NOT_FOUND) { // A server of release 0.4.0 revokes no reader.
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if f.writeRefusal != nil {
		f.readerGeneration = cmp.Or(f.readerGeneration, &generation)
	}
	for _, file := range n.files {
		if file.readerGeneration != nil && *file.readerGeneration < generation {
			file.lossError = cmp.Or(file.lossError, errGenerationEnded)
		}
	}
	return nil
}

func (n *inode) hasReader() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.ContainsFunc(n.files, func(file *File) bool { return file.writeRefusal != nil })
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
