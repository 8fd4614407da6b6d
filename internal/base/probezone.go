package base

// probeZoneSize covers the signatures that blkid, udev, LVM and mdadm look for at
// either end of a disk. The farthest is a LUKS2 backup header, at 4 MiB.
const probeZoneSize = 8 << 20

// GetUnprobedRange returns the bytes of a device that lie between its two probe zones.
// A stock host sees each unit as a disk of its own, so it may read only these (safety rule 14).
// The result for a device's allocatable size lies inside the result for its full size.
func GetUnprobedRange(deviceSize uint64) DeviceRange {
	return DeviceRange{Start: probeZoneSize, End: DeviceOffset(max(deviceSize, 2*probeZoneSize) - probeZoneSize)}
}
