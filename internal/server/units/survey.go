package units

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// Survey asks the units of a metadata backup what has happened since it was made.
// It runs without Raft, as the leader of a new term, which it returns. That
// deposes every older leader, so the answers stay true.
func (c Config) Survey(ctx context.Context, backupTerm base.Term, units []metadata.Unit) (input metadata.RestoreInput, term base.Term, err error) {
	survey := survey{Config: c, term: backupTerm}
	for index := range units {
		if err := survey.inspectUnit(ctx, &units[index]); err != nil {
			return input, 0, fmt.Errorf("unit %s: %w", units[index].Name, err)
		}
	}
	survey.term += restoreTermGap
	input = metadata.RestoreInput{HighestKey: survey.highestKey, Units: map[base.UnitID]metadata.RestoredUnit{}}
	for _, unit := range units {
		if input.Units[unit.ID], err = survey.takeOverUnit(ctx, unit); err != nil {
			return input, 0, fmt.Errorf("unit %s: %w", unit.Name, err)
		}
	}
	return input, survey.term, nil
}

// restoreTermGap exceeds the elections that a forgotten server of the old cluster could still win.
const restoreTermGap = 1 << 20

type survey struct {
	Config
	term       base.Term
	highestKey base.Key
}

// inspectUnit raises the term and the key to those that unit knows, and sets its mirror state for a new epoch.
func (s *survey) inspectUnit(ctx context.Context, unit *metadata.Unit) error {
	if unit.ThirdParty {
		return s.inspectKeys(ctx, *unit)
	}
	var newest control.MirrorStatus
	primaryIndex := 0
	for index, address := range unit.Replicas {
		client := s.newControlClient(s.term, address)
		status, err := client.GetStatus(ctx)
		client.HTTP.CloseIdleConnections()
		if err != nil {
			return err
		}
		s.term, s.highestKey = max(s.term, status.NewestTerm), max(s.highestKey, status.HighestKey)
		if status.Mirror.Epoch > newest.Epoch {
			if newest, primaryIndex = status.Mirror, index; newest.WasSecondary {
				primaryIndex = 1 - index
			}
		}
	}
	if primaryIndex >= len(unit.Replicas) {
		return errors.New("its primary is a replica that was added after the backup")
	}
	if newest.Epoch != 0 {
		unit.Mirror = metadata.MirrorState{Epoch: uint64(newest.Epoch) + 1, PrimaryIndex: primaryIndex}
	}
	return nil
}

func (s *survey) inspectKeys(ctx context.Context, unit metadata.Unit) error {
	session, err := s.logIn(ctx, s.term+restoreTermGap, unit, fenceInitiatorName)
	if err != nil {
		return err
	}
	defer session.Close()
	keys, err := session.ReadKeys(ctx)
	for _, key := range keys {
		if term, isLeader := key.LeaderTerm(); isLeader {
			s.term = max(s.term, term)
		} else {
			s.highestKey = max(s.highestKey, key)
		}
	}
	return err
}

// takeOverUnit preempts every other key on unit and reads its reuse log.
func (s *survey) takeOverUnit(ctx context.Context, unit metadata.Unit) (restored metadata.RestoredUnit, err error) {
	restored = metadata.RestoredUnit{Replicas: unit.Replicas, Mirror: unit.Mirror}
	if !unit.ThirdParty {
		if err := s.reconcilePrimary(ctx, unit); err != nil {
			return restored, err
		}
	}
	session, err := s.logIn(ctx, s.term, unit, fenceInitiatorName)
	if err != nil {
		return restored, err
	}
	defer session.Close()
	key := base.LeaderKey(s.term)
	if err := session.Register(ctx, key); err != nil {
		return restored, err
	}
	keys, err := session.ReadKeys(ctx)
	for _, victim := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		if victim != key {
			err = errors.Join(err, session.PreemptAndAbort(ctx, key, victim))
		}
	}
	if err != nil {
		return restored, err
	}
	records, err := readReuseLog(unit, func(blocks base.DeviceRange) ([]byte, error) {
		size := int(blocks.Length())
		return session.Query(ctx, scsi.NewRead(blocks.Start.LBA(), uint32(size/base.SectorSize)), size, size)
	})
	for _, record := range records {
		restored.Records = append(restored.Records, metadata.ReuseRecord{Ranges: record.Ranges})
	}
	return restored, err
}

func (s *survey) reconcilePrimary(ctx context.Context, unit metadata.Unit) error {
	client := s.newControlClient(s.term, unit.GetPrimary())
	defer client.HTTP.CloseIdleConnections()
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	status, err = client.Reconcile(ctx, control.ReconcileRequest{
		ProcessID:  status.ProcessID,
		Identity:   control.Identity{Designator: control.Designator(unit.Designator), MinimumFlushCounter: unit.FlushCounter},
		ReceiptKey: s.deriveReceiptKey(unit),
		Admissions: control.Admissions{Initiators: []control.Initiator{s.newServerInitiator(fenceInitiatorName)}},
		HighestKey: s.highestKey,
		Mirror:     getAssignment(unit, unit.GetPrimary()),
	})
	if err == nil && status.QuarantineReason != "" {
		err = fmt.Errorf("%w: %s", metadata.ErrQuarantined, status.QuarantineReason)
	}
	return err
}
