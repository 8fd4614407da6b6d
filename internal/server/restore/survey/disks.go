package survey

import (
	"context"
	"errors"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/reuselog"
	"github.com/fencefs/fencefs/internal/server/units"
)

// Disk is what one replica or third-party target stores now, of any age and history.
type Disk struct {
	// Name is that of the replica, or of the third-party unit.
	Name string
	// Spec has the unit's identity and size. A disk that has grown gives a wrong size, or none and no Incarnation.
	Spec       metadata.UnitSpec
	ReadBlocks func(context.Context, base.DeviceRange) ([]byte, error)

	deviceSize uint64
	// isHole reports whether the disk says that blocks are deallocated.
	isHole func(ctx context.Context, blocks base.DeviceRange) bool
}

// DiskSearch opens each address once, before a restore has a state to survey. Its caller calls Close before Begin.
type DiskSearch struct {
	Config
	Configured []config.LogicalUnit
	URLsByName map[string]string

	isOpened map[diskAddress]bool
	devices  []Device
}

type diskAddress struct {
	replica              metadata.Replica
	targetName           string
	lun, unitIncarnation uint64
}

// OpenDisks returns the disks that answer among those of known, of the configuration and of the URLs, unless an earlier call has.
func (s *DiskSearch) OpenDisks(ctx context.Context, known []metadata.Unit) ([]Disk, error) {
	known, err := applyUnitURLs(known, s.URLsByName)
	for _, settings := range s.Configured {
		for _, replica := range settings.Replicas {
			known = append(known, metadata.Unit{Replicas: []metadata.Replica{units.NewReplica(replica)}})
		}
	}
	if s.isOpened == nil {
		s.isOpened = map[diskAddress]bool{}
	}
	var disks []Disk
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, unit := range known {
		for _, replica := range unit.Replicas {
			address := diskAddress{replica: replica}
			if unit.ThirdParty {
				address = diskAddress{replica, unit.TargetName, unit.LUN, unit.Incarnation}
			}
			if s.isOpened[address] {
				continue
			}
			s.isOpened[address] = true
			group.Go(func() {
				device, disk, isUsable := s.openDisk(ctx, unit, replica)
				mutex.Lock()
				defer mutex.Unlock()
				if s.devices = append(s.devices, device); isUsable {
					disks = append(disks, disk)
				}
			})
		}
	}
	group.Wait()
	return disks, err
}

func (s *DiskSearch) openDisk(ctx context.Context, unit metadata.Unit, address metadata.Replica) (device Device, disk Disk, isUsable bool) {
	if unit.ThirdParty {
		target := &thirdPartyDevice{Config: s.Config}
		_, err := target.openProbe(ctx, &unit)
		if err == nil {
			_, err = target.checkIncarnation(ctx, &unit)
		}
		disk = Disk{Name: unit.Name, Spec: unit.UnitSpec, ReadBlocks: target.ReadBlocks, isHole: target.isHole}
		if err == nil || unit.ID == 0 && errors.Is(err, reuselog.ErrNoReuseLog) {
			disk.deviceSize, err = target.session.ReadCapacity(ctx)
		}
		if err != nil {
			target.close(ctx)
		}
		return target, disk, err == nil
	}
	replica := &surveyedReplica{Replica: address, client: s.NewControlClient(0, address)}
	status, err := replica.client.GetStatus(ctx)
	replica.status = &status
	spec := metadata.UnitSpec{Designator: status.Designator[:], Size: reuselog.GetAllocatableSize(status.SizeBytes)}
	disk = Disk{address.Name, spec, replica.ReadBlocks, status.SizeBytes, replica.isHole}
	return &replicatedDevice{replicas: []*surveyedReplica{replica}}, disk, err == nil && status.NewestTerm != 0
}

// Close ends the connections to the disks.
func (s *DiskSearch) Close(ctx context.Context) {
	for _, device := range s.devices {
		device.close(context.WithoutCancel(ctx))
	}
}
