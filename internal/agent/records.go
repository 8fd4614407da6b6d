package agent

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fencefs/fencefs/internal/atomicfile"
)

const recordFormatVersion = 1

// attachmentKey identifies an attachment on this host.
type attachmentKey struct {
	Image string  `json:"image"`
	Peer  process `json:"peer"`
	// Tag separates the attachments of one process that serves several guests.
	Tag string `json:"tag"`
}

// formatOwner returns the identity under which the servers know the attachment.
func (k attachmentKey) formatOwner() string {
	return fmt.Sprintf("pid %d/%s/%s/%s", k.Peer.PID, k.Peer.StartTime, k.Peer.BootID, k.Tag)
}

type record struct {
	FormatVersion int `json:"format_version"`
	attachmentKey
	// ImageID is the image that the name denoted at the first open, or 0 before it.
	ImageID uint64 `json:"image_id,omitempty"`
	// IsEnding means that only the detach remains to be done.
	IsEnding bool `json:"is_ending,omitempty"`
	// HasLostWrites means that the retention directory vanished, perhaps with unsynced writes of this attachment.
	HasLostWrites bool `json:"has_lost_writes,omitempty"`
}

// recordDirectory holds one file for each attachment that the servers may know,
// so that the agent can detach those whose process exited while it was down.
type recordDirectory string

func (d recordDirectory) getPath(key attachmentKey) string {
	return filepath.Join(string(d), fmt.Sprintf("%x.json", sha256.Sum256([]byte(key.Image+"\x00"+key.formatOwner()))))
}

func (d recordDirectory) save(r record) error {
	r.FormatVersion = recordFormatVersion
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return atomicfile.Write(d.getPath(r.attachmentKey), data, 0o600)
}

func (d recordDirectory) remove(key attachmentKey) error { return os.RemoveAll(d.getPath(key)) }

func (d recordDirectory) list() ([]record, error) {
	names, err := fs.Glob(os.DirFS(string(d)), "*.json")
	if err != nil {
		return nil, err
	}
	var records []record
	for _, name := range names {
		path := filepath.Join(string(d), name)
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		var r record
		if err := json.Unmarshal(data, &r); err != nil {
			return nil, fmt.Errorf("attachment record %q: %w; delete the file", path, err)
		}
		if r.FormatVersion != recordFormatVersion {
			return nil, fmt.Errorf("attachment record %q has format version %d, expected %d; upgrade fencefs", path, r.FormatVersion, recordFormatVersion)
		}
		records = append(records, r)
	}
	return records, nil
}

// getSyncMarkerPath returns the file that exists while no agent runs and the last one left no unsynced write.
func (d recordDirectory) getSyncMarkerPath() string { return filepath.Join(string(d), "synced") }

// markLostWrites finds the attachments whose completed writes may have vanished with
// retentionDirectory. Resuming one would let its next flush succeed without them
// (safety rule 10). It runs before the client creates that directory again.
func (d recordDirectory) markLostWrites(retentionDirectory string) error {
	_, retentionError := os.Stat(retentionDirectory)
	if _, err := os.Stat(d.getSyncMarkerPath()); err == nil || retentionError == nil {
		return nil
	}
	records, err := d.list()
	for _, r := range records {
		r.HasLostWrites = r.ImageID != 0
		err = errors.Join(err, d.save(r))
	}
	return err
}
