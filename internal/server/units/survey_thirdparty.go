package units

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
	"github.com/fencefs/fencefs/internal/server/reuselog"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// thirdPartyDevice is a plain SPC-4 target. Only a registered nexus may read it, so
// until the takeover the restore registers probeKey, which displaces no other key.
type thirdPartyDevice struct {
	Config
	backupTerm base.Term
	unit       metadata.Unit
	session    *initiator.Session // nil if the unit cannot be read.
	isProbing  bool
}

// applyUnitURLs gives third-party units the portal and the credentials of their URL, and appends a later unit for every other URL.
func applyUnitURLs(units []metadata.Unit, urlsByName map[string]string) ([]metadata.Unit, error) {
	for _, name := range slices.Sorted(maps.Keys(urlsByName)) {
		given, err := parseUnitURL(urlsByName[name])
		if err != nil {
			return nil, fmt.Errorf("unit %q: %w", name, err)
		}
		index := slices.IndexFunc(units, func(unit metadata.Unit) bool {
			return unit.ThirdParty && unit.Name == name && unit.TargetName == given.TargetName && unit.LUN == given.LUN
		})
		if index >= 0 {
			units[index].Replicas, units[index].CHAPUser, units[index].CHAPSecret = given.Replicas, given.CHAPUser, given.CHAPSecret
		} else {
			given.Name, given.Mirror = name, base.ReplicaSet{Epoch: 1}
			units = append(units, given)
		}
	}
	return units, nil
}

func (d *thirdPartyDevice) inspect(ctx context.Context, unit *metadata.Unit) (found inspection, err error) {
	session, err := d.logIn(ctx, d.backupTerm+metadata.RestoreTermGap/2, *unit, fenceInitiatorName) // No leader has this term.
	if err != nil {
		return found, fmt.Errorf("%w (--unit-url gives it another address or secret)", err)
	}
	designator, isEUI64, err := readDesignator(ctx, session)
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
	for _, key := range keys {
		if term, isLeader := key.LeaderTerm(); isLeader {
			found.term = max(found.term, term)
		} else if key != probeKey {
			found.highestKey = max(found.highestKey, key)
		}
	}
	err = session.Register(ctx, probeKey)
	if err == nil {
		found.histories, err = CheckIncarnation(ctx, session, unit)
	}
	if err != nil {
		d.close(ctx)
		return inspection{}, err // The keys may be those of another user.
	}
	return found, nil
}

// identifyCopy follows a read of the reuse log. It returns the checksum of the newest record,
// or 0 if that is damaged. It fails if the backup, which is of history, has seen a newer disk.
func (d *thirdPartyDevice) identifyCopy(ctx context.Context, unit *surveyedUnit, history base.History) (uint32, error) {
	readBlocks := NewBlockReader(ctx, d.session)
	if unit.ZeroingCount > 0 {
		if err := reuselog.CheckLog(unit.Unit, history.ID, unit.ZeroingCount, readBlocks); err != nil && !errors.Is(err, reuselog.ErrUnprovenDisk) {
			return 0, err
		}
		if err := checkLogIsNotForked(unit.Unit, history, reuselog.IgnoreMediumErrors(readBlocks)); err != nil {
			return 0, err
		}
	}
	record, isValid, err := reuselog.ReadRecord(unit.Unit, unit.GetReuseLogStart()+uint64(len(unit.records))-1, reuselog.IgnoreMediumErrors(readBlocks))
	if !isValid {
		return 0, err
	}
	return record.ComputeChecksum(), nil
}

// checkLogIsNotForked rejects an old disk on which a restored history has reached the position of a backup of the
// cluster's first history. For the backups of later histories, checkLogWasRestored does that.
func checkLogIsNotForked(unit metadata.Unit, history base.History, readBlocks reuselog.BlockReader) error {
	record, isValid, err := reuselog.ReadRecord(unit, unit.ZeroingCount-1, readBlocks)
	if isValid && unit.Incarnation != 0 && len(history.Predecessors) == 0 && !history.Includes(record.Extension.History) {
		return fmt.Errorf("%w: it is older than the backup, and another history has written record %d of its reuse log", reuselog.ErrWrongDisk, record.Sequence)
	}
	return err
}

func (d *thirdPartyDevice) readBlocks(ctx context.Context, blocks base.DeviceRange) ([]byte, error) {
	return NewBlockReader(ctx, d.session)(blocks)
}

func (d *thirdPartyDevice) takeOver(ctx context.Context, _ base.History, term base.Term, _ control.RestorePoint) (err error) {
	if d.session == nil {
		return nil
	}
	d.close(ctx)
	d.session, err = d.logIn(ctx, term, d.unit, fenceInitiatorName)
	if err != nil {
		return err
	}
	device := fenceDevice{d.session, base.LeaderKey(term)}
	err = device.Register(ctx)
	if err != nil {
		return err
	}
	keys, err := device.ReadKeys(ctx)
	for _, victim := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		if victim != device.key {
			err = errors.Join(err, device.PreemptAndAbort(ctx, victim))
		}
	}
	return errors.Join(err, device.Reserve(ctx), device.Flush(ctx))
}

func (d *thirdPartyDevice) listRisks() []Risk { return nil }

// explainPossibleReassignment returns why a third-party unit may have been removed since the backup without a record of that, or "".
func (p *planner) explainPossibleReassignment(unit *surveyedUnit) string {
	switch {
	case !unit.ThirdParty:
		return ""
	case unit.found.term == 0: // Another user has to clear the reservation.
		return "its target lists no key of a leader"
	case unit.Incarnation == 0 && p.backup.GetClusterVersion() < base.ClusterVersion3:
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
