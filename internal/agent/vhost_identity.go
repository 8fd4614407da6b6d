package agent

import (
	"crypto/sha256"
	"encoding/base32"

	"github.com/fencefs/fencefs/internal/virtio"
)

// serialHashLength is the number of base-32 digits that end a hashed serial number.
const serialHashLength = 8

// formatSerial returns the serial number of the image called name. Guests find their disks by it: never change the result.
// A name that fills the field is hashed too, because it equals the truncated serial number of any longer one.
func formatSerial(name string, isHashed bool) string {
	if !isHashed || len(name) < virtio.BlockSerialSize {
		return name[:min(len(name), virtio.BlockSerialSize)]
	}
	hash := sha256.Sum256([]byte(name))
	return name[:virtio.BlockSerialSize-serialHashLength-1] + "-" + base32.StdEncoding.EncodeToString(hash[:])[:serialHashLength]
}

// fetchIdentityLocked precedes the saving of a new record, so that a reconnection needs no server.
func (a *attachment) fetchIdentityLocked() error {
	properties, err := a.file.Load().FetchDiskProperties(a.table.ctx)
	a.record.HasHashedSerial, a.record.SectorSize = properties.HasHashedSerial, properties.SectorSize
	return err
}

func (a *attachment) getIdentity() (serial string, sectorSize uint32) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return formatSerial(a.key.Image, a.record.HasHashedSerial), a.record.SectorSize
}
