package agent

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/fencefs/fencefs/internal/agent/guest"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/retention"
	"github.com/fencefs/fencefs/internal/vhostuser"
)

// attachmentKey identifies an attachment on this host.
type attachmentKey struct {
	Image string  `json:"image"`
	Peer  process `json:"peer"`
	// Tag separates the attachments of one process that serves several guests, and may declare a role.
	Tag      string   `json:"tag"`
	Protocol Protocol `json:"protocol,omitempty"`
	// SocketPath is empty for the socket of all images.
	SocketPath string `json:"socket_path,omitempty"`
}

// formatOwner returns the identity under which the servers know the attachment.
func (k attachmentKey) formatOwner() string {
	owner := fmt.Sprintf("pid %d/%s/%s/%s", k.Peer.PID, k.Peer.StartTime, k.Peer.BootID, k.Tag)
	if k.SocketPath != "" {
		hash := sha256.Sum256([]byte(k.SocketPath))
		owner = fmt.Sprintf("socket %x %s", hash[:nameHashSize], owner)
	}
	if k.Protocol != ProtocolNBD {
		return string(k.Protocol) + " " + owner
	}
	return owner
}

func (k attachmentKey) getStoreKey() string { return k.Image + "\x00" + k.formatOwner() }

type attachmentRecord struct {
	attachmentKey
	// ImageID is the image that the name denoted at the first open, or 0 until that has succeeded.
	ImageID uint64 `json:"image_id,omitempty"`
	// Generation is client.File.Generation at the first open. Earlier releases did not write it.
	Generation *uint64 `json:"generation,omitempty"`
	// History is that of the cluster at the first open. Release 0.2.0 did not write it.
	History *uint64 `json:"history,omitempty"`
	// IsReadOnlyExport means that the client asked for a read-only export, which the servers do not record.
	IsReadOnlyExport bool `json:"is_read_only_export,omitempty"`
	// IsReadOnly is the flag that the client was told. A reconnect keeps it.
	IsReadOnly bool `json:"is_read_only,omitempty"`
	// RequiresConsistentReads is that of the first open's options.
	RequiresConsistentReads bool `json:"requires_consistent_reads,omitempty"`
	// HasHashedSerial and SectorSize are those of client.DiskProperties, for vhost-user.
	HasHashedSerial bool   `json:"has_hashed_serial,omitempty"`
	SectorSize      uint32 `json:"sector_size,omitempty"`
	// IsUnplugged means that the process has closed its last vhost-user connection with the rings stopped,
	// or had no NBD node left when its socket got another image.
	IsUnplugged bool `json:"is_unplugged,omitempty"`
	// IsEnding means that only the detach remains to be done.
	IsEnding bool `json:"is_ending,omitempty"`
	// HasLostWrites means that a retention log vanished or was damaged, perhaps with unsynced writes of this attachment.
	HasLostWrites bool `json:"has_lost_writes,omitempty"`
	// HasResendTable means that the runtime directory holds a resend.Table of this attachment, unless it has been deleted.
	HasResendTable bool `json:"has_resend_table,omitempty"`
	// HasRetentionProof means that the retention directory holds a log or a marker of this attachment, unless it has been deleted.
	HasRetentionProof bool         `json:"has_retention_proof,omitempty"`
	Access            guest.Access `json:"access,omitempty"`
	// ExpectedFingerprint, unless it is 0, is that of the stop from which the first rings continue. It is 0 once rings have started.
	ExpectedFingerprint uint64 `json:"expected_fingerprint,omitempty"`
	// Release 0.3.0 wrote these instead of Access.
	IsRefused      bool `json:"is_refused,omitempty"`
	IsOutdated     bool `json:"is_outdated,omitempty"`
	AdmitsNewRings bool `json:"admits_new_rings,omitempty"`
}

// convertFlags sets Access in a record of release 0.3.0.
func (r attachmentRecord) convertFlags() attachmentRecord {
	switch {
	case r.IsRefused || r.IsOutdated:
		r.Access = guest.Refused
	case r.Access != guest.Verified || r.ExpectedFingerprint == vhostuser.UnknownFingerprint:
	case r.AdmitsNewRings || r.ExpectedFingerprint == vhostuser.InitialFingerprint || RoleIncoming.isDeclaredBy(r.Tag):
		r.Access = guest.Inherited
	default:
		r.Access = guest.Unverified
	}
	return r
}

// attachmentRecords holds one file for each attachment that the servers may know,
// so that the agent can detach those whose process exited while it was down.
type attachmentRecords struct {
	store[attachmentRecord]
	staleClients     store[staleClientRecord]
	watches          store[watchRecord] // In memory, since a migration's downtime includes it.
	nodes            store[nodeRecord]
	hotPlugs         store[hotPlugRecord]
	runtimeDirectory string
}

func newAttachmentRecords(dataDirectory, runtimeDirectory string) attachmentRecords {
	return attachmentRecords{
		store:            store[attachmentRecord]{filepath.Join(dataDirectory, "attachments")},
		staleClients:     store[staleClientRecord]{filepath.Join(dataDirectory, "stale-clients")},
		watches:          store[watchRecord]{filepath.Join(runtimeDirectory, "sources")},
		nodes:            store[nodeRecord]{filepath.Join(runtimeDirectory, "nodes")},
		hotPlugs:         store[hotPlugRecord]{filepath.Join(runtimeDirectory, "hot-plugs")},
		runtimeDirectory: runtimeDirectory,
	}
}

// The kinds of an attachment's files in the runtime directory. They are in memory, since a migration's downtime or a write includes them.
const (
	orderMarkerKind = "ordered"       // The marker of ringOrder.
	stopFileKind    = "stopped"       // A stopFile.
	resendTableKind = "modifications" // A resend.Table.
)

func (r attachmentRecords) getRuntimePath(kind string, key attachmentKey) string {
	return filepath.Join(r.runtimeDirectory, fmt.Sprintf("%s-%x", kind, sha256.Sum256([]byte(key.getStoreKey()))))
}

// getSyncMarkerPath returns the file that exists while no agent runs and the last one left no unsynced write.
func (r attachmentRecords) getSyncMarkerPath() string { return filepath.Join(r.directory, "synced") }

// markLostWrites finds the attachments whose completed writes may have vanished with
// retentionDirectory. Resuming one would let its next flush succeed without them
// (safety rule 10). It runs before the client creates that directory again.
func (r attachmentRecords) markLostWrites(retentionDirectory string) error {
	_, retentionError := os.Stat(retentionDirectory)
	if _, err := os.Stat(r.getSyncMarkerPath()); err == nil || retentionError == nil {
		return nil
	}
	return r.markWriters(0)
}

// discardDamagedLogs lets the agent start without the logs that it cannot replay. Only their images' attachments fail.
func (r attachmentRecords) discardDamagedLogs(retentionDirectory string, logger *slog.Logger) error {
	damagedLogs, err := retention.ListDamaged(retentionDirectory)
	for _, log := range damagedLogs {
		logger.Error("dropping the unsynced writes of a damaged log", "path", log.Path, "image_id", log.File, "error", log.Cause)
		if err == nil {
			err = r.markWriters(log.File)
		}
		if err == nil {
			err = os.Remove(log.Path)
		}
	}
	return err
}

// markWriters sets HasLostWrites on the writable attachments of image, or of all images if it is 0.
func (r attachmentRecords) markWriters(image base.FileID) error {
	records, _, err := r.list()
	for _, record := range records {
		if record.ImageID != 0 && !record.IsReadOnly && (image == 0 || uint64(image) == record.ImageID) {
			record.HasLostWrites = true
			err = errors.Join(err, r.save(record))
		}
	}
	return err
}

// discardOtherBoots removes, without detaching them, the records that another
// boot has written. It is for records that may describe another machine's running guests.
func (r attachmentRecords) discardOtherBoots() error {
	records, _, err := r.list()
	for _, record := range records {
		if !isCurrentBoot(record.Peer.BootID) {
			err = errors.Join(err, r.remove(record.getStoreKey()))
		}
	}
	return err
}
