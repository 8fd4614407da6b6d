package atomicfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
)

// ErrCorrupt reports a file whose contents differ from what was written.
var ErrCorrupt = errors.New("file is corrupt")

// envelope is the content of a file of WriteJSON.
type envelope struct {
	FormatVersion int             `json:"format_version"`
	Checksum      *uint32         `json:"checksum"`
	Content       json.RawMessage `json:"content"`
}

// computeChecksum returns the CRC-32 of the decimal format version and the content.
func (e envelope) computeChecksum() uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%d%s", e.FormatVersion, e.Content))
}

// WriteJSON replaces path with value, its formatVersion and a checksum of both.
func WriteJSON(path string, formatVersion int, value any, mode fs.FileMode) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	file := envelope{FormatVersion: formatVersion, Content: content}
	file.Checksum = new(file.computeChecksum())
	data, err := json.Marshal(file)
	if err != nil {
		return err
	}
	return Write(path, data, mode)
}

// ReadJSON decodes a file of WriteJSON into value, and returns its format version,
// which is at most newestVersion. A plain JSON object, which has no checksum,
// is decoded whole and has version 1.
func ReadJSON(path string, newestVersion int, value any) (formatVersion int, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	var file envelope
	err = json.Unmarshal(data, &file)
	switch {
	case err != nil:
		return 0, fmt.Errorf("%s: %w: %w", path, ErrCorrupt, err)
	case file.Checksum == nil && file.Content == nil:
		file = envelope{FormatVersion: max(file.FormatVersion, 1), Content: data}
	case file.Checksum == nil || *file.Checksum != file.computeChecksum():
		return 0, fmt.Errorf("%s: %w: checksum mismatch", path, ErrCorrupt)
	}
	if file.FormatVersion > newestVersion {
		return 0, fmt.Errorf("%s has format version %d, but this release reads up to %d; upgrade fencefs", path, file.FormatVersion, newestVersion)
	}
	err = json.Unmarshal(file.Content, value)
	if err != nil {
		return 0, fmt.Errorf("%s: %w: %w", path, ErrCorrupt, err)
	}
	return file.FormatVersion, nil
}
