package extentio

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/scsi"
)

// AddUnsplitZeroing adds a single command that zeroes deviceRange, which must be
// below 2 TiB. Only the cluster's own units accept one beyond MaxZeroingSize.
func (l *CommandList) AddUnsplitZeroing(unit base.UnitID, deviceRange base.DeviceRange) {
	l.add(unit, scsi.NewWriteZeroes(deviceRange.Start.LBA(), uint32(deviceRange.Length()/base.SectorSize))).Output = zeroSector[:]
}
