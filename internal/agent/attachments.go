package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"golang.org/x/sync/semaphore"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/atomicfile"
)

// attachmentTable decides how long each attachment lasts.
//
// Detaching makes the servers forget that an attachment is revoked, so a process
// that connected again afterwards could write from its outdated view.
// An attachment therefore outlives its connections and the agent itself.
// It ends when its process exits, or when the process closes the image with
// NBD_CMD_DISC and has not been refused it. Not even the deletion of the image
// ends it, or the process could reconnect to another image of the same name.
// The detach of its socket does, and then a staleClientRecord keeps the process out.
type attachmentTable struct {
	ioReportRequests chan struct{}

	ctx         context.Context // Ends with the agent.
	cluster     *client.Client  // Set by resume.
	records     attachmentRecords
	guests      *guestTable
	limits      limits
	stagingPool *semaphore.Weighted
	logger      *slog.Logger
	// wasSynced means that the previous agent left no unsynced write.
	wasSynced     bool
	killedSources killedSourceTable

	mutex sync.Mutex // Taken after attachment.mutex.
	byKey map[attachmentKey]*attachment
}

// loadAttachmentTable reads the records, so that isOwnerLive can answer before the client has joined.
func loadAttachmentTable(ctx context.Context, records attachmentRecords, guests *guestTable, limits limits, logger *slog.Logger) (*attachmentTable, error) {
	t := &attachmentTable{ctx: ctx, records: records, guests: guests, limits: limits, logger: logger, byKey: map[attachmentKey]*attachment{}}
	t.ioReportRequests, t.stagingPool = make(chan struct{}, 1), semaphore.NewWeighted(sharedStagingSize)
	t.killedSources.records.directory = filepath.Join(records.runtimeDirectory, "killed-sources")
	t.killedSources.load()
	_, markerError := os.Stat(records.getSyncMarkerPath())
	t.wasSynced = markerError == nil
	loaded, corruptions, err := records.list()
	for _, corruption := range corruptions {
		logger.Error("refusing the process of a corrupt attachment record; restart that guest, then delete the file", "error", corruption)
	}
	for _, record := range loaded {
		// A first open that did not finish was never reported to its client, which opens the image again.
		record.IsEnding = record.IsEnding || record.ImageID == 0
		t.byKey[record.attachmentKey] = newAttachment(t, record.convertFlags(), record.ImageID)
	}
	return t, err
}

// resume reopens the loaded attachments in the background, and ends those that are over.
func (t *attachmentTable) resume(cluster *client.Client) {
	t.cluster = cluster
	t.guests.recordDisks = func(guestID string, disks []client.GuestDisk) {
		if err := ignoreIfDone(t.ctx, cluster.RecordGuestDisks(t.ctx, guestID, disks)); err != nil && !errors.Is(err, errors.ErrUnsupported) {
			t.logger.Warn("cannot record the disks of a guest", "uuid", guestID, "error", err)
		}
	}
	for _, a := range t.listAttachments() {
		a.nodes.restartRetryTimeouts() // The listeners exist by now.
		a.mutex.Lock()
		go a.resumeAndUnlock()
	}
}

// clearSyncMarker precedes the first write that this agent accepts.
func (t *attachmentTable) clearSyncMarker() error {
	err := atomicfile.CreateDirectory(t.records.directory)
	// A read-only file system refuses even to remove a missing file.
	if _, markerError := os.Stat(t.records.getSyncMarkerPath()); !errors.Is(markerError, fs.ErrNotExist) {
		err = errors.Join(err, os.Remove(t.records.getSyncMarkerPath()))
	}
	if err != nil {
		return err
	}
	return atomicfile.SyncDirectory(t.records.directory)
}

// openRequest is a client's selection of an export.
type openRequest struct {
	key        attachmentKey
	connection *connection
	// options apply only if the attachment is new.
	options client.OpenOptions
}

// addConnection opens or resumes the attachment of request. A refusal of a new attachment leaves nothing behind.
func (t *attachmentTable) addConnection(request openRequest) (*attachment, error) {
	a, err := t.lockAttachment(request)
	if err != nil {
		return nil, err
	}
	defer a.mutex.Unlock()
	err = a.addConnectionLocked(request)
	if err != nil {
		return nil, err
	}
	return a, nil
}

// lockAttachment returns the attachment of request. It calls the servers only for a new one.
func (t *attachmentTable) lockAttachment(request openRequest) (*attachment, error) {
	for {
		a := t.findAttachment(request.key)
		if a == nil {
			imageID, err := t.cluster.LookUpID(t.ctx, request.key.Image)
			if err != nil {
				return nil, err
			}
			a, err = t.addLockedAttachment(request, imageID)
			if err != nil || a != nil {
				return a, err
			}
			continue
		}
		a.mutex.Lock()
		if a.phase == phaseActive {
			return a, nil
		}
		a.mutex.Unlock()
		if t.ctx.Err() != nil { // An ending attachment then stays in the table.
			return nil, context.Cause(t.ctx)
		}
	}
}

// addLockedAttachment returns nil if another connection has added the attachment meanwhile.
func (t *attachmentTable) addLockedAttachment(request openRequest, imageID uint64) (*attachment, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byKey[request.key] != nil {
		return nil, nil
	}
	err := t.checkNewAttachment(request)
	if err != nil {
		return nil, err
	}
	a := newAttachment(t, attachmentRecord{attachmentKey: request.key, IsReadOnlyExport: request.options.ReadOnly}, imageID)
	a.mutex.Lock() // Uncontended: a is not published yet.
	t.byKey[request.key] = a
	return a, nil
}

// checkFormerAttachment fails if the process of key may still use an attachment that cannot be resumed.
func (r attachmentRecords) checkFormerAttachment(key attachmentKey) error {
	if _, err := r.load(key.getStoreKey()); errors.Is(err, atomicfile.ErrCorrupt) {
		return fmt.Errorf("the attachment of pid %d to image %q cannot be resumed: %w; restart that guest", key.Peer.PID, key.Image, err)
	}
	return r.checkStaleClient(key)
}

func (t *attachmentTable) checkNewAttachment(request openRequest) error {
	if err := t.records.checkFormerAttachment(request.key); err != nil {
		return err
	}
	if request.connection.isAdopted && request.key.Protocol == ProtocolNBD {
		return fmt.Errorf("pid %d has a connection of the previous agent to image %q, but no attachment", request.key.Peer.PID, request.key.Image)
	}
	// A connection can wait for the agent's start, or for the end of its process's attachment. A new one would take the image and erase the recorded handoff.
	if !request.connection.canReceiveReplies() {
		return fmt.Errorf("pid %d has closed its connection before the open of image %q", request.key.Peer.PID, request.key.Image)
	}
	if len(t.byKey) >= t.limits.attachmentCount {
		return fmt.Errorf("the agent has reached its limit of %d attachments", t.limits.attachmentCount)
	}
	if request.connection.socket == nil {
		return nil
	}
	socketAttachmentCount := 0
	for _, a := range t.byKey {
		if a.key.SocketPath == request.key.SocketPath {
			socketAttachmentCount++
		}
	}
	if socketAttachmentCount >= maxSocketAttachmentCount {
		return fmt.Errorf("socket %s has reached its limit of %d attachments", request.key.SocketPath, maxSocketAttachmentCount)
	}
	return nil
}

func (t *attachmentTable) findAttachment(key attachmentKey) *attachment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byKey[key]
}

func (t *attachmentTable) listAttachments() []*attachment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.byKey))
}

func (t *attachmentTable) hasRunningPeer() bool {
	return slices.ContainsFunc(t.listAttachments(), func(a *attachment) bool { return !a.key.Peer.hasExited() })
}

// isOwnerLive implements client.Config.IsOwnerLive.
func (t *attachmentTable) isOwnerLive(ctx context.Context, imageID uint64, owner string) bool {
	return slices.ContainsFunc(t.listAttachments(), func(a *attachment) bool {
		return a.imageID == imageID && (a.key.formatOwner() == owner || a.isSourceFor(owner)) && a.isLive(ctx)
	})
}

// suspend prepares for the agent's exit: it syncs every attachment, returns its layouts, and detaches none.
func (t *attachmentTable) suspend() {
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	attachments := t.listAttachments()
	if len(attachments) == 0 {
		err := t.cluster.Close(ctx)
		if err != nil {
			t.logger.Warn("cannot close the NFS session", "error", err)
		}
	}
	var syncs errgroup.Group
	var returns sync.WaitGroup
	for _, a := range attachments {
		syncs.Go(func() error {
			err := syncBeforeExit(ctx, a)
			if file := a.file.Load(); err == nil && !file.IsReadOnly() {
				// After a failure, the next agent of this boot presents the receipts.
				returns.Go(func() { _ = a.runUnlessClosed(ctx, file.ReturnLayouts) })
			}
			return err
		})
	}
	if syncs.Wait() == nil {
		if err := os.WriteFile(t.records.getSyncMarkerPath(), nil, 0o600); err != nil {
			t.logger.Warn("cannot record the final sync", "error", err)
		}
	}
	returns.Wait()
}

// runUnlessClosed calls operation of the file of a. If the attachment has begun to close that
// file, it returns the result of the close instead, which syncs it and returns its layouts.
func (a *attachment) runUnlessClosed(ctx context.Context, operation func(context.Context) error) error {
	if err := operation(ctx); !errors.Is(err, fs.ErrClosed) {
		return err
	}
	return a.waitForClose(ctx)
}

// syncBeforeExit returns nil if no later flush of a can succeed without its completed writes.
func syncBeforeExit(ctx context.Context, a *attachment) error {
	file := a.file.Load()
	switch {
	case file == nil:
		return fs.ErrClosed // Its replay may be unfinished.
	case file.IsReadOnly():
		return nil
	}
	err := a.runUnlessClosed(ctx, file.Sync)
	if errors.Is(err, client.ErrOwnershipLost) {
		return nil
	}
	a.logFailure("cannot sync an image before exit", err)
	return err
}
