package units

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// Only the mode of a conversion is replicated. Each step follows from it and from the replicas' statuses, so a new
// leader continues anywhere. A replica of a pair is emptied only after all of these, within one term:
//
//  1. In its last epoch, the primary found every block intact on both replicas, for this conversion and within maxVerificationAge.
//  2. The other replica passed the checks of any failover, and a committed epoch has only that one in sync.
//  3. The other replica serves in that epoch.

// conversionProgress is what one term knows about the conversion of a unit.
type conversionProgress struct {
	discard atomic.Pointer[discardPlan]
	// verification is the one that this leader has requested for the present conversion. Only convertUnit uses it.
	verification verification
	// step describes what the conversion does or waits for.
	step atomic.Pointer[string]
}

// maxVerificationAge bounds the time from the end of a verification to the emptying that relies on it.
const maxVerificationAge = time.Minute

// discardPlan is a set that this leader has proposed in order to empty its secondary. A secondary that returns after deadline resynchronizes instead.
type discardPlan struct {
	set      base.ReplicaSet
	deadline time.Time
}

type verification struct {
	id uint64
	// deadline is maxVerificationAge after the leader last saw it unfinished.
	deadline time.Time
}

// GetConversionStep describes what the conversion of a unit does or waits for, or returns "" without one.
func (m *Manager) GetConversionStep(unit metadata.Unit) string {
	if unit.Conversion == metadata.ConversionNone {
		return ""
	}
	if l, found := m.links.find(unit.ID); found {
		if step := l.conversion.step.Load(); step != nil && *step != "" {
			return *step
		}
	}
	return "starting"
}

// isDiscardDue reports whether the replica at address must empty its store before it follows the primary of unit.
func (l *link) isDiscardDue(unit metadata.Unit, address metadata.Replica) bool {
	plan := l.conversion.discard.Load()
	return plan != nil && plan.set == unit.Mirror && time.Now().Before(plan.deadline) && unit.Conversion != metadata.ConversionNone && !unit.IsInSync(address) &&
		l.explainUnfitReplica(unit.GetPrimary()) == ""
}

func (l *link) convertUnit(ctx context.Context) {
	l.runSteps(ctx, func(unit metadata.Unit, isReady bool) {
		var step string
		var err error
		if unit.Conversion != metadata.ConversionNone {
			step, err = l.advanceConversion(ctx, unit, isReady)
		} else {
			l.conversion.verification = verification{}
		}
		l.conversion.step.Store(&step)
		l.logFailure(ctx, "cannot advance the conversion", err)
	})
}

func (l *link) advanceConversion(ctx context.Context, unit metadata.Unit, isReady bool) (step string, err error) {
	statuses, _ := l.listStatuses(unit)
	primary := l.findServingPrimary(unit)
	if step := explainReplicaWait(unit, statuses); step != "" {
		return step, nil
	} else if !isReady || primary == nil {
		return "waiting for the unit to be in service", nil
	}
	index := unit.Mirror.PrimaryIndex
	if secondary := statuses[unit.Mirror.GetSecondaryIndex()]; secondary != nil && secondary.Engine != control.RingEngine {
		index = unit.Mirror.GetSecondaryIndex()
	}
	if statuses[index].Engine == control.RingEngine {
		_, err = metastore.Propose(l.leader, metadata.ConvertUnit{Unit: l.id})
		return "finishing", err
	}
	if step := l.explainDrainWait(unit); step != "" {
		return step, nil
	}
	primaryStatus := statuses[unit.Mirror.PrimaryIndex]
	switch survivor, hasPeer := unit.FindPeer(unit.Replicas[index]); {
	case hasPeer && l.explainUnfitReplica(survivor) != "":
		return "waiting while " + l.explainUnfitReplica(survivor), nil
	case len(unit.Replicas) == 1 && unit.Conversion == metadata.ConversionInPlace:
		return "waiting for a second replica", nil
	case len(unit.Replicas) == 1:
		return "copying the empty store", primary.client.ConvertStore(ctx, primaryStatus.ProcessID)
	case primaryStatus.SupportedVersion < base.ClusterVersion8: // It would report the verification of an earlier conversion.
		return "waiting for the upgrade of replica " + unit.GetPrimary().Name, nil
	}
	current := &l.conversion.verification
	if time.Now().After(current.deadline) {
		current.id = max(1, rand.Uint64())
	}
	if result := primaryStatus.Conversion; result.VerifiedEpoch != unit.Mirror.Epoch || result.VerificationID != current.id {
		current.deadline = time.Now().Add(maxVerificationAge)
		return "verifying both replicas", primary.client.VerifyPair(ctx, primaryStatus.ProcessID, current.id)
	}
	return "emptying replica " + unit.Replicas[index].Name, l.excludeForConversion(unit, index)
}

// explainReplicaWait returns "" if every replica answers, is in sync, and can be converted.
func explainReplicaWait(unit metadata.Unit, statuses [metadata.MaxReplicasPerUnit]*control.Status) string {
	for index, address := range unit.Replicas {
		switch status := statuses[index]; {
		case status == nil:
			return fmt.Sprintf("waiting for replica %s to answer", address.Name)
		case status.Engine == "":
			return fmt.Sprintf("waiting for the upgrade of replica %s", address.Name)
		case status.Conversion.Error != "":
			return fmt.Sprintf("waiting to retry after a failure of replica %s: %s", address.Name, status.Conversion.Error)
		case !unit.IsInSync(address):
			return "resynchronizing replica " + address.Name
		}
	}
	return ""
}

// explainDrainWait returns "" once the unit of a drained conversion holds nothing that is needed from it alone.
func (l *link) explainDrainWait(unit metadata.Unit) string {
	if unit.Conversion != metadata.ConversionDrained {
		return ""
	}
	var isEmpty, isZeroed bool
	l.leader.View(func(state *metadata.State) {
		isEmpty, isZeroed = state.IsUnitEmpty(unit), len(listFreedRanges(state, unit)) == 0
	})
	switch {
	case !isEmpty:
		return "moving its data to the other units"
	case !hasArchiveMoved(unit, l.listArchiveCandidates()):
		return "moving the metadata archive to the other units"
	case !isZeroed: // The conversion would copy the stale data.
		return "releasing its space"
	default:
		return ""
	}
}

// hasArchiveMoved reports whether the other units have taken over as much of the archive as they
// can. With fewer than archiveMemberCount of them, unit keeps its areas, and they are converted with it.
func hasArchiveMoved(unit metadata.Unit, candidates []archiveCandidate) bool {
	others := slices.DeleteFunc(candidates, func(c archiveCandidate) bool { return c.ID == unit.ID || c.Draining || !c.isReachable || c.isStalled })
	isMissingMember := slices.ContainsFunc(others, func(c archiveCandidate) bool { return !c.Archive.IsMember })
	return !unit.Archive.HasAreas() || len(others) < archiveMemberCount && !isMissingMember
}

// excludeForConversion is ExcludeReplica for a replica that must then empty its store.
func (l *link) excludeForConversion(unit metadata.Unit, index int) error {
	next, isAllowed, err := l.planExclusion(unit, index)
	if !isAllowed {
		return err
	}
	l.conversion.discard.Store(&discardPlan{next, l.conversion.verification.deadline})
	return l.proposeEpoch(unit, metadata.SetMirrorState{
		Unit: l.id, Expected: unit.Mirror, Next: next, Reason: "conversion of replica " + unit.Replicas[index].Name,
		IsOptional: l.leader.GetClusterVersion() >= base.ClusterVersion8,
	})
}
