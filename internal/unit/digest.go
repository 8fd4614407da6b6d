package unit

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// computeDigest returns the CRC-32 of the offset and content of every sector of medium that is not all zeros.
func computeDigest(medium store.Store) (uint32, error) {
	digest, buffer := crc32.NewIEEE(), make([]byte, 1<<20)
	for remaining := (base.DeviceRange{End: base.DeviceOffset(medium.Size())}); !remaining.IsEmpty(); {
		run, err := medium.AllocationStatus(remaining)
		if err != nil {
			return 0, err
		}
		runEnd := remaining.Start + base.DeviceOffset(run.Length)
		for offset := remaining.Start; run.IsAllocated && offset < runEnd; {
			data := buffer[:min(len(buffer), int(runEnd-offset))]
			if err := medium.Read(data, offset); err != nil {
				return 0, err
			}
			for ; len(data) > 0; data, offset = data[base.SectorSize:], offset+base.SectorSize {
				if sector := (*[base.SectorSize]byte)(data); *sector != [base.SectorSize]byte{} {
					digest.Write(binary.BigEndian.AppendUint64(nil, uint64(offset)))
					digest.Write(sector[:])
				}
			}
		}
		remaining.Start = runEnd
	}
	return digest.Sum32(), nil
}
