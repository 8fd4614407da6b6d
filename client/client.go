package client

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/client/internal/session"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/bootid"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// Client is one host's membership in a cluster. A process needs only one.
type Client struct {
	// Constant after Dial.
	config       Config
	connection   *nfsclient.Connection
	sessions     *session.Manager
	root         base.FileID
	bootID       bootid.ID
	retentionID  base.RetentionID
	processIndex uint64 // One more than that of the previous process with retentionID.
	lifetime     context.Context
	cancel       context.CancelCauseFunc
	background   sync.WaitGroup

	retentionMutex sync.Mutex // No other mutex is taken under it.
	retentionLock  *os.File   // Nil without a retention directory, and after Close.

	modifiedRanges sync.Map // An *extentio.Map by base.FileID, which the mutex of that inode guards.

	hasStarted       atomic.Bool // Every File of an earlier process's retention logs exists.
	counters         counters
	replayFailureLog rate.Sometimes
	runningCallCount atomic.Int32 // Calls whose run has not returned.
	// excessCallsByUnits maps a formatted inode.expectedUnits to the semaphore of limitExcessCall.
	excessCallsByUnits sync.Map

	closeMutex sync.RWMutex // Taken before every other mutex.
	isClosing  bool

	// mutex is never held together with an inode's.
	mutex            sync.Mutex
	inodes           map[base.FileID]*inode
	cancelledChanges []<-chan struct{} // Each is closed once its change of the namespace is answered. It is copied on write.

	pendingIO pendingIO
}

// Statistics are cumulative counters of one Client.
type Statistics struct {
	// Bytes of file data sent to and requested from the units, replays included.
	DirectReadBytes, DirectWriteBytes uint64
	// Bytes of file data that went through the server.
	MediatedReadBytes, MediatedWriteBytes uint64
	// RecallCount is the number of layout recalls received.
	RecallCount uint64
	// ReplayCount is the number of times that a file's unsynced writes were sent again.
	ReplayCount uint64
	// RejoinCount is the number of times that the client replaced a fenced or retired key.
	RejoinCount uint64
}

type counters struct {
	directReadBytes, directWriteBytes     atomic.Uint64
	mediatedReadBytes, mediatedWriteBytes atomic.Uint64
	recallCount, replayCount, rejoinCount atomic.Uint64
}

// Dial joins a cluster. It waits for a leader until ctx ends; ctx has no effect afterwards.
func Dial(ctx context.Context, config Config) (*Client, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	c := &Client{
		config:           config,
		replayFailureLog: rate.Sometimes{Interval: time.Minute},
		inodes:           map[base.FileID]*inode{},
	}
	c.lifetime, c.cancel = context.WithCancelCause(context.Background())
	c.sessions = session.NewManager(c.lifetime, session.Config{
		Instance: config.Instance, DialUnit: config.DialUnit, Logger: config.Logger,
	})
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(translateError(err), c.stop())
	}
	c.hasStarted.Store(true)
	return c, nil
}

func (c *Client) start(ctx context.Context) (err error) {
	if err := c.lockRetentionDirectory(); err != nil {
		return err
	}
	history, err := c.loadHistory()
	if err == nil {
		c.bootID, err = bootid.Read()
	}
	if err != nil {
		return err
	}
	if c.config.RetentionDirectory != "" {
		c.sessions.LoadReceipts(c.config.RetentionDirectory, c.bootID, history != nil)
	}
	logs, err := c.recoverLogs()
	if err == nil {
		err = c.advanceProcessRecord(len(logs) > 0)
	}
	if err == nil {
		err = c.joinCluster(ctx, history)
	}
	if err != nil {
		for _, recovered := range logs {
			err = errors.Join(err, recovered.log.Close())
		}
		return err
	}
	c.resumeRetainedWrites(logs)
	return nil
}

func (c *Client) joinCluster(ctx context.Context, history *base.HistoryID) (err error) {
	c.connection, err = nfsclient.Dial(ctx, nfsclient.Config{
		Servers:        c.config.Servers,
		ObserveServers: c.config.ObserveServers,
		TLS:            c.config.TLS,
		Dial:           c.config.DialServer,
		Owner:          c.config.Instance,
		Handler:        serverEvents{c},
		Attachments:    serverEvents{c},
		History:        history,
		StoreHistory:   c.storeHistory,
		Logger:         c.config.Logger,
	})
	if err != nil {
		return err
	}
	if err := c.sessions.Join(ctx, c.connection, c.retentionID); err != nil {
		return err
	}
	c.background.Go(c.replaceRevokedEpochs)
	c.background.Go(c.tickInodes)
	c.background.Go(c.logOutOfIdleUnits)
	return c.callServer(ctx, func(session *nfsclient.Session) error {
		root, err := session.GetRoot(ctx)
		c.root = root.File
		return err
	})
}

// Close syncs and closes every File, and leaves the cluster. If ctx ends first,
// pending requests fail with fs.ErrClosed, and unsynced writes remain only in
// the retention directory, if there is one.
func (c *Client) Close(ctx context.Context) error {
	c.closeMutex.Lock()
	wasClosing := c.isClosing
	c.isClosing = true
	c.closeMutex.Unlock()
	if wasClosing {
		return fs.ErrClosed
	}
	defer context.AfterFunc(ctx, func() { c.cancel(fs.ErrClosed) })()

	var files []*File
	for _, n := range c.listInodes() {
		files = append(files, n.startClosingFiles()...)
	}
	var err error
	for _, file := range files {
		<-file.closed
		err = errors.Join(err, file.closeError)
	}
	if c.lifetime.Err() == nil {
		err = errors.Join(err, c.sessions.GetEpoch().Server.Destroy(c.lifetime))
	}
	return errors.Join(err, c.stop())
}

func (c *Client) stop() error {
	c.cancel(fs.ErrClosed)
	if c.connection != nil {
		c.connection.Close()
	}
	c.background.Wait()
	return errors.Join(c.sessions.Close(), c.unlockRetentionDirectory())
}

// Err returns nil until the client has been closed or its host removed from the cluster.
func (c *Client) Err() error { return context.Cause(c.lifetime) }

// Statistics returns the current counters.
func (c *Client) Statistics() Statistics {
	return Statistics{
		DirectReadBytes:    c.counters.directReadBytes.Load(),
		DirectWriteBytes:   c.counters.directWriteBytes.Load(),
		MediatedReadBytes:  c.counters.mediatedReadBytes.Load(),
		MediatedWriteBytes: c.counters.mediatedWriteBytes.Load(),
		RecallCount:        c.counters.recallCount.Load(),
		ReplayCount:        c.counters.replayCount.Load(),
		RejoinCount:        c.counters.rejoinCount.Load(),
	}
}

// acquireInode returns a reference to the inode of id. A new inode starts with the given size.
func (c *Client) acquireInode(id base.FileID, size base.FileOffset) *inode {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.inodes[id] == nil {
		c.inodes[id] = newInode(c, c.sessions.GetEpoch(), id, size)
	}
	c.inodes[id].referenceCount++
	return c.inodes[id]
}

// retainInode adds a reference to an inode that has one.
func (c *Client) retainInode(n *inode) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	n.referenceCount++
}

func (c *Client) releaseInode(n *inode) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	n.referenceCount--
	if n.referenceCount == 0 && c.inodes[n.id] == n {
		delete(c.inodes, n.id)
	}
}

func (c *Client) listInodes() []*inode {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.AppendSeq(make([]*inode, 0, len(c.inodes)), maps.Values(c.inodes))
}

// tickInodes is the one timer behind all held writes.
func (c *Client) tickInodes() {
	ticker := time.NewTicker(max(c.config.HoldTimeout/2, minTickInterval))
	defer ticker.Stop()
	retryTicker := time.NewTicker(rejectionRetryInterval) // Rejected records must not wait for a long HoldTimeout.
	defer retryTicker.Stop()
	for {
		select {
		case <-c.lifetime.Done():
			return
		case now := <-retryTicker.C:
			for _, n := range c.listInodes() {
				n.mutex.Lock()
				n.saveIfDue(now)
				n.mutex.Unlock()
			}
		case now := <-ticker.C:
			for _, n := range c.listInodes() {
				n.handleTick(now)
			}
		}
	}
}
