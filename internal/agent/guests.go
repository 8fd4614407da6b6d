package agent

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/daemon"
)

// domainRecord is what libvirt's hook has reported about a domain.
type domainRecord struct {
	UUID   string `json:"uuid"`
	BootID string `json:"boot_id"`
	// IsMigrationAnnounced means that the next start is the destination of a migration.
	IsMigrationAnnounced bool `json:"is_migration_announced,omitempty"`
	// IsMigration means that the latest start was.
	IsMigration bool `json:"is_migration,omitempty"`
	// SaveTimes are those of the latest DomainRestoring.
	SaveTimes
}

func (r domainRecord) getStoreKey() string { return r.UUID }

// writerRecord marks a QEMU with -incoming that has written an image, so its migration is over.
type writerRecord struct{ process }

func (r writerRecord) getStoreKey() string { return attachmentKey{Peer: r.process}.formatOwner() }

// guestTable knows which QEMUs are the destinations of a migration.
type guestTable struct {
	domains store[domainRecord]
	writers store[writerRecord]
	logger  *slog.Logger
	mutex   sync.Mutex // Serializes changes of the records.
	// admittedDisks maps each attachmentKey that has passed checkUnattachedSave to its process. Its next open is a change of media.
	admittedDisks sync.Map
}

func newGuestTable(node *daemon.Node) *guestTable {
	return &guestTable{
		domains: store[domainRecord]{filepath.Join(node.DataDirectory, "domains")},
		writers: store[writerRecord]{filepath.Join(node.RuntimeDirectory, "writers")}, // In memory, since a write waits for it.
		logger:  node.Logger,
	}
}

// chooseOpenOptions returns the role in which p opens an export with the given tag for the first time.
func (g *guestTable) chooseOpenOptions(p peer, tag string) client.OpenOptions {
	if RoleReadOnly.isDeclaredBy(tag) {
		return client.OpenOptions{ReadOnly: true}
	}
	options := client.OpenOptions{Guest: p.isSystemQEMU || RoleGuest.isDeclaredBy(tag), GuestID: p.uuid, Incoming: RoleIncoming.isDeclaredBy(tag)}
	if !options.Incoming && g.mayBeIncoming(p) {
		// A restore of saved memory has the command line of a migration, but its view of the disk may be outdated.
		options.MayBeIncoming, options.Exclusive = true, g.isStartedWithoutMigration(p.uuid)
	}
	return options
}

// mayBeIncoming reports whether p is a QEMU with -incoming that has written no image yet.
func (g *guestTable) mayBeIncoming(p peer) bool {
	if !p.hasIncoming {
		return false
	}
	_, err := g.writers.load(writerRecord{p.process}.getStoreKey())
	return errors.Is(err, fs.ErrNotExist)
}

// isStartedWithoutMigration is false for a QEMU that libvirt has not reported, and true if the report is unreadable.
func (g *guestTable) isStartedWithoutMigration(uuid string) bool {
	domain, err := g.domains.load(uuid)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	return isCurrentBoot(domain.BootID) && !domain.IsMigration
}

// isStartedByMigration reports whether libvirt has started the domain as the destination of a migration.
func (g *guestTable) isStartedByMigration(uuid string) bool {
	domain, err := g.domains.load(uuid)
	return err == nil && isCurrentBoot(domain.BootID) && domain.IsMigration
}

// newWriteObserver returns the function to call before the first write of a connection of p, or nil.
func (g *guestTable) newWriteObserver(p peer) func() {
	if !g.mayBeIncoming(p) {
		return nil
	}
	return func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		err := g.writers.save(writerRecord{p.process})
		if err != nil {
			g.logger.Warn("cannot record the end of a migration", "pid", p.PID, "error", err)
		}
		go g.removeExitedWriters()
	}
}

func (g *guestTable) removeExitedWriters() {
	writers, _, _ := g.writers.list() // A record that stays only occupies space.
	for _, writer := range writers {
		if writer.hasExited() {
			_ = g.writers.remove(writer.getStoreKey())
		}
	}
}

// applyDomainEvent updates the record of the domain with the given UUID.
func (g *guestTable) applyDomainEvent(uuid string, event DomainEvent, save SaveTimes) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if event == DomainReleased {
		return g.domains.remove(uuid)
	}
	domain, err := g.domains.load(uuid)
	if err != nil || !isCurrentBoot(domain.BootID) {
		domain = domainRecord{UUID: uuid}
		domain.BootID, _ = getBootID()
	}
	if event == DomainStarting {
		domain.IsMigration = domain.IsMigrationAnnounced
	}
	if event == DomainRestoring {
		domain.SaveTimes = save
	}
	domain.IsMigrationAnnounced = event == DomainMigrating
	return g.domains.save(domain)
}
