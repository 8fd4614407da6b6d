package units

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// diskDemand compares the units on one file system with it.
type diskDemand struct {
	replicaNames                         []string
	sizeBytes, usedBytes, availableBytes uint64
}

func (d diskDemand) addReplica(name string, status *control.Status) diskDemand {
	return diskDemand{append(d.replicaNames, name), d.sizeBytes + status.SizeBytes, d.usedBytes + status.AllocatedBytes, status.AvailableBytes}
}

// describeShortage returns "" if the units fit.
func (d diskDemand) describeShortage() string {
	capacity := d.usedBytes + d.availableBytes
	if d.sizeBytes <= capacity {
		return ""
	}
	return fmt.Sprintf("the file system of %s has room for %.1f GiB of the declared %.1f GiB, so writes can fail before the pool is full",
		strings.Join(d.replicaNames, ", "), float64(capacity)/float64(config.GiB), float64(d.sizeBytes)/float64(config.GiB))
}

// ListDiskWarnings returns a sentence for each replica with a slow or full disk, and for each file system that is smaller than its units.
func (m *Manager) ListDiskWarnings() (warnings []string) {
	demandsByDisk := map[string]diskDemand{}
	for _, unit := range m.listUnits() {
		for _, address := range unit.Replicas {
			switch status := m.GetReplicaStatus(unit.ID, address.Name); {
			case status == nil:
			case status.DiskWarning != "":
				warnings = append(warnings, fmt.Sprintf("replica %s: %s", address.Name, status.DiskWarning))
			case status.AvailableBytes > 0: // Releases up to 0.4.0 do not report it.
				disk := m.getDiskName(address)
				demandsByDisk[disk] = demandsByDisk[disk].addReplica(address.Name, status)
			}
		}
	}
	for _, disk := range slices.Sorted(maps.Keys(demandsByDisk)) {
		if shortage := demandsByDisk[disk].describeShortage(); shortage != "" {
			warnings = append(warnings, shortage)
		}
	}
	return warnings
}

// getDiskName assumes that a replica on no declared disk has one of its own.
func (m *Manager) getDiskName(address metadata.Replica) (name string) {
	name = address.Name
	m.leader.View(func(state *metadata.State) {
		if slot, found := state.FindSlot(address.Name); found {
			name = slot.GetDiskName()
		}
	})
	return name
}
