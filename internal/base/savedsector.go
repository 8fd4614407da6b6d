package base

import "hash/crc32"

// SavedSector is one sector of a durable write to a third-party unit, by which a rollback of that unit shows (safety rule 13).
type SavedSector struct {
	Unit     UnitID
	Offset   DeviceOffset
	Checksum uint32
}

// SavedWrites are sectors of the latest writes that were saved in File under Key.
type SavedWrites struct {
	Key  Key
	File FileID
	// IsEarlier reports that their writer has lost the layout since.
	IsEarlier bool
	Sectors   []SavedSector
}

// ComputeSectorChecksum returns the SavedSector.Checksum of data.
func ComputeSectorChecksum(data []byte) uint32 { return crc32.ChecksumIEEE(data) }
