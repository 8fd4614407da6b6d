package client

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

func TestSavedSectorIsToldFromAVersionWithTheSameCRC(t *testing.T) {
	newSector := func(version byte) []byte {
		body := append(make([]byte, base.SectorSize-crc32.Size-1), version)
		return binary.LittleEndian.AppendUint32(body, crc32.ChecksumIEEE(body))
	}
	saved := savedWrite{checksums: computeSectorChecksums(newSector(2))}
	require.Equal(t, saved.matchesData(newSector(2)), true)
	require.Equal(t, saved.matchesData(newSector(1)), false)
}
