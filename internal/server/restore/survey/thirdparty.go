package survey

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/units"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// thirdPartyDevice is a plain SPC-4 target. Only a registered nexus may read it, so
// until the takeover the restore registers units.ProbeKey, which displaces no other key.
type thirdPartyDevice struct {
	Config
	backupTerm   base.Term
	unit         metadata.Unit
	session      *initiator.Session // nil if the unit cannot be read.
	isProbing    bool               // It makes close remove units.ProbeKey.
	hasRestarted bool
}

// applyUnitURLs gives third-party units the portal and the credentials of their URL, and appends a later unit for every other URL.
func applyUnitURLs(known []metadata.Unit, urlsByName map[string]string) ([]metadata.Unit, error) {
	for _, name := range slices.Sorted(maps.Keys(urlsByName)) {
		given, err := units.ParseUnitURL(urlsByName[name])
		if err != nil {
			return nil, fmt.Errorf("unit %q: %w", name, err)
		}
		index := slices.IndexFunc(known, func(unit metadata.Unit) bool {
			return unit.ThirdParty && unit.Name == name && unit.TargetName == given.TargetName && unit.LUN == given.LUN
		})
		if index >= 0 {
			known[index].Replicas, known[index].CHAPUser, known[index].CHAPSecret = given.Replicas, given.CHAPUser, given.CHAPSecret
		} else {
			given.Name, given.Mirror = name, base.ReplicaSet{Epoch: 1}
			known = append(known, given)
		}
	}
	return known, nil
}

func (d *thirdPartyDevice) inspect(ctx context.Context, unit *metadata.Unit) (Inspection, error) {
	found, err := d.openProbe(ctx, unit)
	if err == nil {
		found.Histories, err = d.checkIncarnation(ctx, unit)
	}
	if err != nil {
		d.close(ctx)
		return Inspection{}, err // The keys may be those of another user.
	}
	return found, nil
}

// checkIncarnation leaves the probe's key on a unit whose target has restarted. The registration has raised
// PRgeneration again, so only that key shows the restart to the next leader if the restore is refused.
func (d *thirdPartyDevice) checkIncarnation(ctx context.Context, unit *metadata.Unit) ([]base.History, error) {
	histories, err := units.CheckIncarnation(ctx, d.session, unit)
	for err != nil && d.renewPreemptedProbe(ctx) {
		histories, err = units.CheckIncarnation(ctx, d.session, unit)
	}
	d.isProbing = err != nil || !d.hasRestarted
	return histories, err
}

// renewPreemptedProbe reports whether units.ProbeKey was gone, and is registered again.
// The leader of a cluster that uses the unit now preempts that key every few seconds.
func (d *thirdPartyDevice) renewPreemptedProbe(ctx context.Context) bool {
	keys, err := d.session.ReadKeys(ctx)
	return err == nil && !slices.Contains(keys, units.ProbeKey) && d.session.Register(ctx, units.ProbeKey) == nil
}

// openProbe makes the logical unit readable, and returns what its keys show.
func (d *thirdPartyDevice) openProbe(ctx context.Context, unit *metadata.Unit) (found Inspection, err error) {
	session, err := d.OpenFenceSession(ctx, d.backupTerm+metadata.RestoreTermGap/2, *unit) // No leader has this term.
	if err != nil {
		return found, fmt.Errorf("%w (--unit-url gives it another address or secret)", err)
	}
	designator, isEUI64, err := units.ReadDesignator(ctx, session)
	if unit.ID == 0 {
		unit.Designator, unit.HasEUI64Designator = designator, isEUI64
	}
	if err == nil && !bytes.Equal(designator, unit.Designator) {
		err = errors.New("its address leads to another logical unit")
	}
	if err != nil {
		session.Close()
		return found, err
	}
	d.unit, d.session, d.isProbing = *unit, session, true
	keys, err := session.ReadKeys(ctx)
	if err != nil {
		return found, err
	}
	generation, err := session.ReadGeneration(ctx)
	if err != nil {
		return found, err
	}
	d.hasRestarted = generation < max(unit.Target.Generation, 1) || slices.Contains(keys, units.ProbeKey)
	for _, key := range keys {
		if term, isLeader := key.LeaderTerm(); isLeader {
			found.Term = max(found.Term, term)
		} else if key != units.ProbeKey {
			found.HighestKey = max(found.HighestKey, key)
		}
	}
	return found, session.Register(ctx, units.ProbeKey)
}

func (d *thirdPartyDevice) ReadBlocks(ctx context.Context, blocks base.DeviceRange) ([]byte, error) {
	return units.NewBlockReader(ctx, d.session)(blocks)
}

func (d *thirdPartyDevice) takeOver(ctx context.Context, _ base.History, term base.Term, _ control.RestorePoint) (err error) {
	if d.session == nil {
		return nil
	}
	d.close(ctx)
	d.session, err = d.OpenFenceSession(ctx, term, d.unit)
	if err != nil {
		return err
	}
	return units.PreemptAllKeys(ctx, d.session, base.LeaderKey(term))
}

func (d *thirdPartyDevice) ListRisks() []Risk { return nil }

// ListReassignmentRisks returns the risk that unit, which has the files at paths, has had another user, if there is one.
func (s *Survey) ListReassignmentRisks(unit *Unit, paths []string) []Risk {
	cause := s.explainPossibleReassignment(unit)
	if cause == "" {
		return nil
	}
	cause = fmt.Sprintf("unit %s may have had another user, whose data the restore would expose or erase: %s", unit.Name, cause)
	return []Risk{{Kind: RiskOther, Cause: cause, Paths: paths}}
}

// explainPossibleReassignment returns why a third-party unit may have been removed since the backup without a record of that, or "".
func (s *Survey) explainPossibleReassignment(unit *Unit) string {
	switch {
	case !unit.ThirdParty:
		return ""
	case unit.Found.Term == 0: // Another user has to clear the reservation.
		return "its target lists no key of a leader"
	case unit.Incarnation == 0 && s.Base.GetClusterVersion() < base.ClusterVersion3:
		return "before cluster version 3, nothing recorded a second 'unit add'"
	default:
		return ""
	}
}

func (d *thirdPartyDevice) close(ctx context.Context) {
	if d.session == nil {
		return
	}
	if d.isProbing {
		_ = d.session.Register(ctx, 0) // Otherwise the next leader removes the key.
	}
	d.session.Close()
	d.session, d.isProbing = nil, false
}
