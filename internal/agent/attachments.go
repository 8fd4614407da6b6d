package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/client"
)

// attachmentTable decides how long each attachment lasts.
//
// Detaching makes the servers forget that an attachment is barred, so a process
// that connected again afterwards could take its image back from the newer
// owner. An attachment therefore outlives its connections and the agent itself.
// It ends when its process exits, or when the process closes the image with
// NBD_CMD_DISC and has never been refused it. Not even the deletion of the image
// ends it, or the process could reconnect to another image of the same name.
type attachmentTable struct {
	ctx     context.Context // Ends with the agent.
	cluster *client.Client
	records recordDirectory
	logger  *slog.Logger

	mutex sync.Mutex // Taken after attachment.mutex.
	byKey map[attachmentKey]*attachment
}

type attachment struct {
	table        *attachmentTable
	key          attachmentKey
	stopWatching context.CancelFunc
	file         atomic.Pointer[client.File] // Set once, under mutex.
	isBarred     atomic.Bool
	counters     [len(operationLabels)]requestCounters

	mutex           sync.Mutex // Held across opening and closing the file.
	imageID         uint64     // See record.ImageID.
	hasLostWrites   bool
	connectionCount int
	hasPeerExited   bool
	hasEnded        bool
}

// openAttachmentTable resumes the attachments recorded in directory.
func openAttachmentTable(ctx context.Context, cluster *client.Client, directory recordDirectory, logger *slog.Logger) (*attachmentTable, error) {
	if err := errors.Join(os.MkdirAll(string(directory), 0o700), os.RemoveAll(directory.getSyncMarkerPath())); err != nil {
		return nil, err
	}
	t := &attachmentTable{ctx: ctx, cluster: cluster, records: directory, logger: logger, byKey: map[attachmentKey]*attachment{}}
	records, err := t.records.list()
	for _, r := range records {
		a := t.lockAttachment(r.attachmentKey)
		go func() {
			defer a.mutex.Unlock()
			a.imageID, a.hasLostWrites = r.ImageID, r.HasLostWrites
			err := a.openLocked()
			a.logFailure("cannot resume an attachment", ignoreIfDone(ctx, err))
			if r.IsEnding || a.imageID == 0 && errors.Is(err, fs.ErrNotExist) {
				a.endLocked()
			}
		}()
	}
	return t, err
}

// addConnection opens or resumes the attachment for key.
func (t *attachmentTable) addConnection(key attachmentKey) (*attachment, error) {
	a := t.lockAttachment(key)
	defer a.mutex.Unlock()
	if a.file.Load() == nil {
		err := a.saveRecord(a.imageID, false)
		if err == nil {
			err = a.openLocked()
		}
		if a.imageID == 0 && errors.Is(err, fs.ErrNotExist) {
			a.endLocked()
		}
		if err != nil {
			return nil, err
		}
	}
	a.connectionCount++
	return a, nil
}

func (t *attachmentTable) lockAttachment(key attachmentKey) *attachment {
	for {
		t.mutex.Lock()
		a := t.byKey[key]
		if a == nil {
			ctx, cancel := context.WithCancel(t.ctx)
			a = &attachment{table: t, key: key, stopWatching: cancel}
			a.mutex.Lock() // Uncontended: a is not published yet.
			t.byKey[key] = a
			t.mutex.Unlock()
			go a.watchPeer(ctx)
			return a
		}
		t.mutex.Unlock()

		a.mutex.Lock()
		if !a.hasEnded {
			return a
		}
		a.mutex.Unlock()
	}
}

// findOpenFile returns the file of the attachment for key, or nil.
func (t *attachmentTable) findOpenFile(key attachmentKey) *client.File {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if a := t.byKey[key]; a != nil {
		return a.file.Load()
	}
	return nil
}

func (t *attachmentTable) listAttachments() []*attachment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.byKey))
}

// suspend prepares for the agent's exit: it syncs every attachment and detaches none.
func (t *attachmentTable) suspend() {
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	attachments := t.listAttachments()
	if len(attachments) == 0 {
		if err := t.cluster.Close(ctx); err != nil {
			t.logger.Warn("cannot close the NFS session", "error", err)
		}
	}
	var syncs errgroup.Group
	for _, a := range attachments {
		syncs.Go(func() error {
			file := a.file.Load()
			if file == nil {
				return fs.ErrClosed // Its replay may be unfinished.
			}
			err := file.Sync(ctx)
			a.logFailure("cannot sync an image before exit", err)
			return err
		})
	}
	if syncs.Wait() == nil {
		if err := os.WriteFile(t.records.getSyncMarkerPath(), nil, 0o600); err != nil {
			t.logger.Warn("cannot record the final sync", "error", err)
		}
	}
}

func (a *attachment) saveRecord(imageID uint64, isEnding bool) error {
	return a.table.records.save(record{attachmentKey: a.key, ImageID: imageID, IsEnding: isEnding, HasLostWrites: a.hasLostWrites})
}

func (a *attachment) openLocked() error {
	if a.hasLostWrites {
		return fmt.Errorf("unsynced writes of pid %d to image %q were deleted with the agent's runtime directory; restart that guest", a.key.Peer.PID, a.key.Image)
	}
	t := a.table
	file, err := t.cluster.Open(t.ctx, a.key.Image, client.OpenOptions{Owner: a.key.formatOwner()})
	if err != nil {
		return err
	}
	if err := a.bindImageLocked(file.ID()); err != nil {
		return errors.Join(err, file.Close(t.ctx), t.cluster.Detach(t.ctx, a.key.Image, a.key.formatOwner()))
	}
	a.file.Store(file)
	t.logger.Info("attached", "image", a.key.Image, "pid", a.key.Peer.PID)
	return nil
}

// bindImageLocked records the image of the first open, and refuses any other.
func (a *attachment) bindImageLocked(imageID uint64) error {
	if a.imageID == 0 {
		if err := a.saveRecord(imageID, false); err != nil {
			return err
		}
		a.imageID = imageID
	}
	if a.imageID != imageID {
		return fmt.Errorf("image %q has been replaced since pid %d opened it", a.key.Image, a.key.Peer.PID)
	}
	return nil
}

func (a *attachment) watchPeer(ctx context.Context) {
	if err := a.key.Peer.waitForExit(ctx); err != nil {
		a.logFailure("cannot watch a client process", ignoreIfDone(ctx, err))
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.hasPeerExited = true
	if a.connectionCount == 0 && !a.hasEnded {
		a.endLocked()
	}
}

// removeConnection undoes addConnection. isOrderly means that the client sent NBD_CMD_DISC.
func (a *attachment) removeConnection(isOrderly bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.connectionCount--
	if a.connectionCount == 0 && (a.hasPeerExited || isOrderly && !a.isBarred.Load()) {
		a.logFailure("cannot update an attachment record", a.saveRecord(a.imageID, true))
		a.endLocked()
	}
}

func (a *attachment) endLocked() {
	t := a.table
	a.stopWatching()
	if file := a.file.Load(); file != nil {
		a.logFailure("cannot close an image", ignoreIfDone(t.ctx, file.Close(t.ctx)))
	}
	if err := t.cluster.Detach(t.ctx, a.key.Image, a.key.formatOwner()); err == nil {
		t.logger.Info("detached", "image", a.key.Image, "pid", a.key.Peer.PID)
	} else if !errors.Is(err, fs.ErrNotExist) {
		a.logFailure("cannot detach an image", ignoreIfDone(t.ctx, err))
	}
	if t.ctx.Err() != nil {
		return // The record stays, so the next agent finishes this.
	}
	a.logFailure("cannot remove an attachment record", t.records.remove(a.key))
	a.hasEnded = true
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.byKey, a.key)
}

func (a *attachment) logFailure(message string, err error) {
	if err != nil && !errors.Is(err, fs.ErrClosed) {
		a.table.logger.Warn(message, "image", a.key.Image, "pid", a.key.Peer.PID, "error", err)
	}
}
