package adminapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/coordinator"
	"github.com/fencefs/fencefs/internal/server/units"
)

func (l leader) getUnitName(id base.UnitID) string {
	unit, _ := l.state.GetUnit(id)
	return unit.Name
}

func (l leader) getUnitState(unit metadata.Unit) admin.UnitState {
	switch {
	case unit.Status == metadata.UnitQuarantined:
		return admin.UnitQuarantined
	case unit.Status == metadata.UnitOutOfService:
		return admin.UnitOutOfService
	case !l.state.IsUnitReady(unit) || !l.Units.IsReachable(unit.ID):
		return admin.UnitUnavailable
	default:
		return admin.UnitInService
	}
}

func (l leader) describeUnit(unit metadata.Unit) admin.Unit {
	return admin.Unit{
		Name:             unit.Name,
		ID:               unit.ID,
		TargetName:       unit.TargetName,
		State:            l.getUnitState(unit),
		Reason:           unit.Reason,
		Space:            describeSpace(l.state.GetUnitSpace(unit.ID)),
		HomeFileCount:    unit.HomeFileCount,
		HasLayers:        l.state.HasLayers(unit.ID),
		IsDraining:       unit.Draining,
		Conversion:       l.describeConversion(unit),
		IsMissingReplica: unit.IsMissingReplica,
		IsExternal:       unit.ThirdParty,
		Replicas: convertSlice(unit.Replicas, func(replica metadata.Replica) admin.UnitReplica {
			return l.describeReplica(unit, replica)
		}),
	}
}

func describeSpace(space metadata.Space) admin.Space {
	return admin.Space{CapacityBytes: space.Total, AllocatedBytes: space.Allocated, UnzeroedBytes: space.Dirty}
}

func (l leader) describeReplica(unit metadata.Unit, replica metadata.Replica) admin.UnitReplica {
	isPrimary := replica == unit.GetPrimary()
	result := admin.UnitReplica{
		UnitReplica: config.UnitReplica{
			Name: replica.Name, ISCSIAddress: replica.Portal, ControlAddress: replica.ControlAddress, MirrorAddress: replica.MirrorAddress,
		},
		IsPrimary:  isPrimary,
		HasOldDisk: l.Units.HasOldDisk(unit, replica),
		IsUp:       l.Units.GetReplicaStatus(unit.ID, replica.Name) != nil || unit.ThirdParty && l.Units.IsReachable(unit.ID),
	}
	if status := l.Units.GetReplicaStatus(unit.ID, replica.Name); status != nil {
		result.IsDiskHung, result.Engine = status.IsDiskHung, status.Engine
	}
	latency := l.Units.GetDiskLatency(unit, replica)
	result.IsDiskSlow, result.DiskFlushSeconds, result.MirrorLinkSeconds = latency.IsSlow, latency.Disk.Seconds(), latency.Link.Seconds()
	result.IsOnProbation = l.Units.IsOnProbation(unit.ID, replica.Name)
	result.IsInSync = unit.IsInSync(replica) && !result.HasOldDisk
	if primary := l.Units.GetReplicaStatus(unit.ID, unit.GetPrimary().Name); primary != nil && !result.IsInSync {
		result.ResyncRemainingBytes = primary.SizeBytes - min(primary.SizeBytes, uint64(primary.Mirror.ResyncOffset))
	}
	return result
}

// changeUnit proposes the command that newCommand returns for the unit called name.
func changeUnit[Result any](l leader, name string, newCommand func(base.UnitID) metadata.Command[Result]) error {
	unit, err := l.state.LookupUnit(name)
	if err != nil {
		return admin.NewNotFoundError("unit", name)
	}
	return propose(l, newCommand(unit.ID))
}

func (l leader) addUnit(ctx context.Context, request config.LogicalUnit) error {
	// A log from before the addition cannot ask the new unit, so the others must be taking marks.
	if err := l.Units.WaitForWitnesses(ctx); err != nil {
		return err
	}
	return l.Units.AddUnit(ctx, request)
}

func (l leader) addExternalUnit(ctx context.Context, request admin.AddExternalUnitRequest) error {
	return l.Units.AddExternalUnit(ctx, request.Name, request.URL, request.Overwrite)
}

func (l leader) drainUnit(_ context.Context, request admin.DrainUnitRequest) error {
	return changeUnit(l, request.Name, func(id base.UnitID) metadata.Command[metadata.Unit] {
		return metadata.DrainUnit{Unit: id, Draining: !request.Cancel, FlattensClones: request.Flatten && l.state.GetClusterVersion() >= base.ClusterVersion7}
	})
}

func (l leader) removeUnit(ctx context.Context, request admin.NameRequest) error {
	unit, err := l.state.LookupUnit(request.Name)
	if err != nil {
		return admin.NewNotFoundError("unit", request.Name)
	}
	if len(l.state.ListUnitPaths(unit.ID)) == 0 {
		err = l.leaveLostHomes(ctx, true, l.state.ListUnitFiles(unit.ID)...)
	}
	if err != nil {
		return err
	}
	return l.Units.ReuseLogs.RemoveUnit(ctx, unit)
}

// leaveLostHomes gives another home to each of the files that waits for a unit without any of its data.
func (l leader) leaveLostHomes(ctx context.Context, isUnitRemoval bool, ids ...base.FileID) error {
	for _, id := range ids {
		file, _ := l.state.GetFile(id)
		// No other unit can show the fence to the host of a file without storage (safety rule 12).
		hasNoStorage := file.LinkCount > 0 && !l.state.HasCommittedExtents(id)
		command := metadata.LeaveLostHome{File: id, IsUnitRemoval: isUnitRemoval && !hasNoStorage}
		if l.state.HasLostHome(file) {
			_, err := coordinator.ProposeExclusive(ctx, l.Coordinator, "change of the home unit", id, command)
			if hasNoStorage && errors.Is(err, coordinator.ErrDelay) {
				return l.explainUnfencedImage(id)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

func (l leader) explainUnfencedImage(id base.FileID) error {
	filePath := l.state.FindPath(id)
	if strings.Contains(filePath, "/") { // The image commands reach only the root directory.
		const format = "file %q has no data, but a host may still read it through its home unit; start that unit, or close and delete the file over NFS"
		return newError(http.StatusConflict, format, filePath)
	}
	const format = "image %q has no data, but its host may still read it through its home unit; start that unit, or delete the image with --force and create it again"
	return newError(http.StatusConflict, format, filePath)
}

func (l leader) recheckUnit(ctx context.Context, request admin.RecheckUnitRequest) error {
	if unit, err := l.state.LookupUnit(request.Name); err == nil && request.TrustsDisk {
		return l.Units.TrustDisk(ctx, unit)
	}
	err := changeUnit(l, request.Name, func(id base.UnitID) metadata.Command[metadata.Unit] {
		return metadata.LiftQuarantine{Unit: id}
	})
	if errors.Is(err, metadata.ErrInvalid) { // It is not quarantined: the leader may just have lifted that.
		return nil
	}
	return err
}

func (l leader) addUnitReplica(ctx context.Context, request admin.AddUnitReplicaRequest) error {
	unit, err := l.state.LookupUnit(request.Unit)
	if err != nil {
		return admin.NewNotFoundError("unit", request.Unit)
	}
	return l.Units.AddReplica(ctx, unit, request.Replica)
}

func (l leader) removeUnitReplica(ctx context.Context, request admin.RemoveReplicaRequest) error {
	for _, unit := range l.state.ListUnits() {
		index := slices.IndexFunc(unit.Replicas, func(replica metadata.Replica) bool { return replica.Name == request.Name })
		if index < 0 {
			continue
		}
		remaining, hasPeer := unit.FindPeer(unit.Replicas[index])
		if cause := l.state.ExplainUnfitReplica(remaining); hasPeer && cause != "" && unit.Mirror.IsRedundant() && !request.Force {
			return fmt.Errorf("replica %q is %w: %s; remove that one instead, or pass --force to leave it as the only copy", request.Name, metadata.ErrInUse, cause)
		}
		err := l.Units.CheckReplicaRemoval(ctx, unit, unit.Replicas[index])
		switch isUnproven := errors.Is(err, units.ErrUnprovenCopy); {
		case isUnproven && !request.Force:
			return fmt.Errorf("%w; start both replicas, or pass --force to risk the writes of images %q", err, l.state.ListUnitPaths(unit.ID))
		case isUnproven:
			err = l.Units.RenewContentIDs(unit.ID)
		}
		if err != nil {
			return err
		}
		abandonsWrites := request.Force && l.state.GetClusterVersion() >= base.ClusterVersion8
		return l.Units.ShrinkReplicaSet(unit, remaining, func(counter base.FlushCounter) error {
			return propose(l, metadata.RemoveReplica{Unit: unit.ID, Name: request.Name, AbandonsWrites: abandonsWrites, FlushCounter: counter})
		})
	}
	return newError(http.StatusNotFound, "no unit has a replica %q; see 'fencefs unit list'", request.Name)
}
