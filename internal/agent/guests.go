package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"reflect"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/agent/guest"
	"github.com/fencefs/fencefs/internal/daemon"
)

// domainRecord is what libvirt's hook has reported about a domain.
type domainRecord struct {
	UUID   string        `json:"uuid"`
	BootID string        `json:"boot_id"`
	Domain *guest.Domain `json:"domain"`
	// Release 0.3.0 wrote these instead of Domain.
	IsMigrationAnnounced bool `json:"is_migration_announced,omitempty"`
	IsMigration          bool `json:"is_migration,omitempty"`
}

func (r domainRecord) getStoreKey() string { return r.UUID }

// guestRecord is the state of a system QEMU. Release 0.3.0 wrote only the process, once that was guest.Running.
type guestRecord struct {
	process
	guest.Guest
	// IsDomain means that libvirt has reported its start, so the record lasts until libvirt reports its end.
	IsDomain bool `json:"is_domain,omitempty"`
}

func (r guestRecord) getStoreKey() string { return attachmentKey{Peer: r.process}.formatOwner() }

// guestTable stores the states of package guest.
type guestTable struct {
	domains store[domainRecord]
	guests  store[guestRecord]
	logger  *slog.Logger
	// recordDisks tells the servers. It is set before the first update.
	recordDisks func(guestID string, disks []client.GuestDisk)

	publishMutex sync.Mutex // Serializes recordDisks. It is taken before mutex.
	mutex        sync.Mutex
	byProcess    map[process]guestRecord
}

func loadGuestTable(node *daemon.Node) *guestTable {
	t := &guestTable{
		domains: store[domainRecord]{filepath.Join(node.DataDirectory, "domains")},
		guests:  store[guestRecord]{filepath.Join(node.RuntimeDirectory, "writers")}, // In memory, since a write waits for it.
		logger:  node.Logger, byProcess: map[process]guestRecord{},
	}
	records, _, _ := t.guests.list() // Without its record, a QEMU only needs more evidence.
	for _, record := range records {
		t.byProcess[record.process] = record
	}
	return t
}

// getGuest returns the state of p, which is zero unless it is a system QEMU.
func (t *guestTable) getGuest(p peer) guest.Guest {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getRecordLocked(p).Guest
}

// findGuest returns the recorded state of p, or zero.
func (t *guestTable) findGuest(p process) guest.Guest {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byProcess[p].Guest
}

func (t *guestTable) getRecordLocked(p peer) guestRecord {
	record, found := t.byProcess[p.process]
	if !found && p.isSystemQEMU {
		record = guestRecord{process: p.process, Guest: guest.New(p.uuid, p.channel, t.loadDomain(p.uuid))}
	}
	record.ID = p.uuid
	return record
}

// updateGuest applies a transition to p, unless that is no system QEMU.
func (t *guestTable) updateGuest(p peer, apply func(guest.Guest) guest.Guest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if record := t.getRecordLocked(p); p.isSystemQEMU {
		record.Guest = apply(record.Guest)
		t.saveLocked(record)
	}
}

func (t *guestTable) saveLocked(record guestRecord) {
	previous, found := t.byProcess[record.process]
	if reflect.DeepEqual(previous, record) {
		return
	}
	if !found {
		t.removeExitedLocked(func(other guestRecord) bool { return !other.IsDomain })
	}
	t.byProcess[record.process] = record
	if err := t.guests.save(record); err != nil {
		t.logger.Warn("cannot record the state of a guest", "pid", record.PID, "error", errors.Join(err, t.guests.remove(record.getStoreKey())))
	}
	if !slices.Equal(previous.ListRecordedDisks(), record.ListRecordedDisks()) {
		go t.publishDisks(record)
	}
}

// publishDisks gives the servers the disks of the newest state of a guest, which is record if it has ended.
func (t *guestTable) publishDisks(record guestRecord) {
	t.publishMutex.Lock()
	defer t.publishMutex.Unlock()
	t.mutex.Lock()
	if newest, found := t.byProcess[record.process]; found {
		record = newest
	}
	t.mutex.Unlock()
	if disks := record.ListRecordedDisks(); disks != nil {
		t.recordDisks(record.ID, disks)
	}
}

// removeExitedLocked returns the last of the removed records that is a domain's.
func (t *guestTable) removeExitedLocked(isSelected func(guestRecord) bool) (ended guestRecord) {
	for _, record := range t.byProcess {
		if isSelected(record) && record.hasExited() {
			delete(t.byProcess, record.process)
			_ = t.guests.remove(record.getStoreKey()) // A record that stays only occupies space.
			if record.IsDomain {
				ended = record
			}
		}
	}
	return ended
}

// newWriteObserver returns the function to call before p's first write, or nil.
func (t *guestTable) newWriteObserver(p peer) func() {
	if t.getGuest(p).Phase == guest.Running {
		return nil
	}
	return func() { t.updateGuest(p, guest.Guest.RecordRun) }
}

// loadDomain takes an unreadable record for the start of a restore.
func (t *guestTable) loadDomain(uuid string) (domain guest.Domain) {
	record, err := t.domains.load(uuid)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return domain
	case err != nil:
		return guest.Domain{Start: guest.Start{Kind: guest.StartRestore}}
	case record.Domain != nil:
		domain = *record.Domain
	case record.IsMigrationAnnounced:
		domain.Announcement = guest.StartMigration
	case record.IsMigration:
		domain.Start.Kind = guest.StartMigration
	default:
		domain.Start.Kind = guest.StartRestore
	}
	if !isCurrentBoot(record.BootID) {
		return domain.EndStart()
	}
	return domain
}

func (t *guestTable) applyDomainEvent(report DomainReport) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	domain := t.loadDomain(report.UUID)
	ended := t.removeExitedLocked(func(record guestRecord) bool { return record.ID == report.UUID })
	switch report.Event {
	case DomainMigrating:
		if domain.Announcement != guest.StartRestore { // That restore may still start, and the hook cannot find every save.
			domain.Announcement = guest.StartMigration
		}
	case DomainRestoring:
		domain.Announcement = guest.StartRestore
	case DomainStarting:
		domain = domain.BeginStart(report.SaveDigest)
	case DomainSaved:
		domain = guest.NewSavedDomain(ended.Guest, report.SaveDigest)
	case DomainReleased:
		domain = domain.Release(report.SaveDigest)
	case DomainStarted, DomainReconnected:
		p, err := identifyProgram(report.PID)
		if err != nil || p.uuid != report.UUID {
			return errors.Join(fmt.Errorf("pid %d is not the QEMU of domain %s", report.PID, report.UUID), err)
		}
		record := t.getRecordLocked(p)
		record.Guest, record.IsDomain, domain = record.FinishLoading(), true, domain.EndStart()
		t.saveLocked(record)
	}
	if reflect.ValueOf(domain).IsZero() {
		return t.domains.remove(report.UUID)
	}
	bootID, _ := getBootID()
	return t.domains.save(domainRecord{UUID: report.UUID, BootID: bootID, Domain: &domain})
}
