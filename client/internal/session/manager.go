// Package session has what the files of one client share: the reservation key, and the
// logins and flush receipts at the units. It knows nothing of a file's requests or writes.
package session

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/client/internal/receipts"
	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// ErrHostRefused ends a client permanently.
var ErrHostRefused = fmt.Errorf("%w: this host was removed from the cluster", fs.ErrPermission)

// Config has the fields of client.Config that a Manager needs.
type Config struct {
	Instance string
	DialUnit func(ctx context.Context, network, address string) (net.Conn, error)
	Logger   *slog.Logger
}

// Manager holds the current Epoch of a client. It is safe for concurrent use.
type Manager struct {
	config   Config
	lifetime context.Context
	receipts receipts.Store

	// Set by Join.
	connection  *nfsclient.Connection
	retentionID base.RetentionID

	busyFileCount atomic.Int32 // Links with commands in flight.

	mutex         sync.Mutex
	epoch         *Epoch        // The newest. It may be revoked.
	epochReplaced chan struct{} // Closed when epoch changes.
	units         map[base.UnitID]*unit
}

// NewManager returns a Manager without an epoch. Its epochs end with lifetime.
func NewManager(lifetime context.Context, config Config) *Manager {
	return &Manager{config: config, lifetime: lifetime, epochReplaced: make(chan struct{}), units: map[base.UnitID]*unit{}}
}

// Join starts the first epoch. It waits for a leader until ctx ends.
func (m *Manager) Join(ctx context.Context, connection *nfsclient.Connection, retentionID base.RetentionID) error {
	m.connection, m.retentionID = connection, retentionID
	return retry.Do(ctx, func() error { return m.StartEpoch(ctx) })
}

// Close follows the end of the Manager's lifetime, and of every call of StartEpoch.
func (m *Manager) Close() error { return m.receipts.Close() }

// GetEpoch returns the newest epoch, which may be revoked. It is nil until Join has succeeded.
func (m *Manager) GetEpoch() *Epoch {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.epoch
}

// WaitForEpoch returns an epoch that is not known to be revoked.
func (m *Manager) WaitForEpoch(ctx context.Context) (*Epoch, error) {
	for {
		m.mutex.Lock()
		current, replaced := m.epoch, m.epochReplaced
		m.mutex.Unlock()
		if !current.IsRevoked() {
			return current, nil
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-m.lifetime.Done():
			return nil, context.Cause(m.lifetime)
		}
	}
}

// StartEpoch retires the previous key, if any, and publishes an epoch with a new one. Its calls must not overlap.
func (m *Manager) StartEpoch(ctx context.Context) error {
	previous := m.GetEpoch()
	if previous != nil && previous.Server.IsExpired() {
		// A new session would fence a client that has replaced this one, which would then do the same.
		err := previous.Server.Companion.CheckRejoin(ctx, m.config.Instance, m.retentionID)
		if errors.Is(err, companion.ERR_IN_USE) {
			return fmt.Errorf("a client with Instance %q has replaced this one: %w", m.config.Instance, nfsclient.ErrOwnerInUse)
		} else if retry.IsTransient(err) {
			return err
		}
	}
	server, err := m.connection.GetSession(ctx)
	if nfsclient.HasStatus(err, nfsv4.NFS4ERR_ACCESS) {
		return ErrHostRefused
	} else if err != nil {
		return err
	}
	if previous != nil && previous.Server == server {
		if err := server.Companion.RetireKey(ctx, server.ClientID, previous.Key); err != nil {
			return fmt.Errorf("retire key %v: %w", previous.Key, err)
		}
	}
	if err := m.recordEndedKey(ctx, server); err != nil {
		return fmt.Errorf("record the receipts of the previous key: %w", err)
	}
	if err := server.Companion.SetRetentionID(ctx, server.ClientID, m.retentionID); err != nil {
		return fmt.Errorf("declare the retention id: %w", err)
	}
	key, err := server.Companion.IssueKey(ctx, server.ClientID)
	if err != nil {
		return fmt.Errorf("get a reservation key: %w", err)
	}
	m.receipts.SetKey(key)
	if next := m.publishEpoch(server, key); server.IsExpired() {
		next.Revoke(nfsclient.ErrSessionExpired)
	}
	return nil
}

func (m *Manager) publishEpoch(server *nfsclient.Session, key base.Key) *Epoch {
	next := &Epoch{Server: server, Key: key, PrefetchSlots: make(chan struct{}, maxConcurrentPrefetches), manager: m, nexuses: map[base.UnitID]*nexus{}}
	next.Lifetime, next.cancel = context.WithCancelCause(m.lifetime)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	next.IsFirst = m.epoch == nil
	close(m.epochReplaced)
	m.epoch, m.epochReplaced = next, make(chan struct{})
	return next
}

// DescribeKey returns the live key, or 0, and the flush receipts, for a heartbeat.
func (m *Manager) DescribeKey() (key base.Key, witnesses []companion.FlushWitness) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.epoch != nil && !m.epoch.IsRevoked() {
		key = m.epoch.Key
	}
	return key, m.receipts.ListWitnesses()
}

// ForgetUnits follows a restore of the cluster. It keeps their receipts for StartEpoch, since the restore may have used an old disk.
func (m *Manager) ForgetUnits() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clear(m.units)
	m.receipts.EndHistory()
}
