package units

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

const (
	// probeKey is the victim of the trial fence. No host is ever issued a key this high.
	probeKey base.Key = 1 << 62
	// The search for existing data reads sampleCount windows, the first and the last of the device among them.
	sampleCount, sampleSize = 65, 256 << 10
)

// AddExternalUnit adds the logical unit of a third-party target, after trying
// everything that fencing and zeroing need of it. url has the form
// iscsi://[USER%SECRET@]HOST[:PORT]/TARGET/LUN. Without overwrite, it refuses a
// device that has data or registrations.
func (m *Manager) AddExternalUnit(ctx context.Context, name, url string, overwrite bool) error {
	unit, err := parseUnitURL(url)
	if err != nil {
		return err
	}
	unit.Name = name
	session, err := m.config.logIn(ctx, m.leader.Term(), unit, fenceInitiatorName)
	if err != nil {
		return fmt.Errorf("the target must accept every initiator name that starts with %s: %w", initiatorPrefix, err)
	}
	defer session.Close()
	if err := m.probeUnit(ctx, session, &unit, overwrite); err != nil {
		return fmt.Errorf("%w: target %s: %w", metadata.ErrInvalid, unit.TargetName, err)
	}
	_, err = metastore.Propose(m.leader, metadata.AddUnit{UnitSpec: unit.UnitSpec, Replicas: unit.Replicas})
	return err
}

var unitURLPattern = regexp.MustCompile(`^iscsi://(?:([^%@/]+)%([^@]+)@)?(?:\[([^]]+)\]|([^:/@]+))(?::(\d+))?/([^/]+)/(\d{1,4})$`)

func parseUnitURL(url string) (metadata.Unit, error) {
	match := unitURLPattern.FindStringSubmatch(url)
	if match == nil { // The URL may contain a secret, so the message does not repeat it.
		return metadata.Unit{}, fmt.Errorf("%w: the URL must have the form iscsi://[USER%%SECRET@]HOST[:PORT]/TARGET/LUN", metadata.ErrInvalid)
	}
	user, secret, host, port, target := match[1], match[2], cmp.Or(match[3], match[4]), cmp.Or(match[5], "3260"), match[6]
	lun, err := strconv.ParseUint(match[7], 10, 16)
	return metadata.Unit{
		UnitSpec: metadata.UnitSpec{TargetName: target, LUN: lun, ThirdParty: true, CHAPUser: user, CHAPSecret: secret},
		Replicas: []metadata.Replica{{Name: host, Portal: net.JoinHostPort(host, port)}},
	}, err
}

// probeUnit fills in the size and designator of unit, or says why it is unfit.
func (m *Manager) probeUnit(ctx context.Context, session *initiator.Session, unit *metadata.Unit, overwrite bool) (err error) {
	if unit.Designator, unit.HasEUI64Designator, err = readDesignator(ctx, session); err != nil {
		return err
	}
	// The trials below must not run on a unit that is in use. The size is not known yet.
	unit.Size = base.BlockSize
	if _, err := metadata.Execute(m.leader.Clone(), metadata.Header{}, metadata.AddUnit{UnitSpec: unit.UnitSpec, Replicas: unit.Replicas}); err != nil {
		return err
	}
	if err := checkPersistence(ctx, session); err != nil {
		return err
	}
	if err := m.clearRegistrations(ctx, session, overwrite); err != nil {
		return err
	}
	deviceSize, err := session.ReadCapacity(ctx) // Linux LIO refuses this under another initiator's reservation.
	if err != nil {
		return err
	}
	if deviceSize < sampleCount*sampleSize {
		return fmt.Errorf("it has %d bytes, fewer than %d", deviceSize, sampleCount*sampleSize)
	}
	unit.Size = getAllocatableSize(deviceSize)
	if !overwrite {
		if err := checkEmpty(ctx, session, deviceSize); err != nil {
			return err
		}
	}
	return cmp.Or(m.tryFencing(ctx, session, *unit), m.clearRegistrations(ctx, session, true))
}

// readDesignator returns the NAA or EUI-64 designator of the logical unit (SPC-4 §7.8.6).
func readDesignator(ctx context.Context, session *initiator.Session) (designator []byte, isEUI64 bool, err error) {
	const maxSize = 1024
	page, err := session.Query(ctx, scsi.NewInquiryVPD(scsi.DeviceIdentificationPage, maxSize), 0, maxSize)
	if err != nil {
		return nil, false, err
	}
	if designators := scsi.ListUnitDesignators(page); len(designators) > 0 {
		return designators[0].Value, designators[0].Type == scsi.DesignatorEUI64, nil
	}
	return nil, false, errors.New("it has no NAA or EUI-64 designator")
}

// checkPersistence requires the PTPL_C bit of REPORT CAPABILITIES (SPC-4 §6.15.4).
func checkPersistence(ctx context.Context, session *initiator.Session) error {
	const size = 8
	capabilities, err := session.Query(ctx, scsi.NewReserveIn(scsi.ReportCapabilities, size), size, size)
	if err != nil {
		return fmt.Errorf("it does not support persistent reservations: %w", err)
	}
	if capabilities[2]&0x01 == 0 {
		return errors.New("it does not support APTPL, so a power loss would undo every fence")
	}
	return nil
}

// clearRegistrations removes all keys and the reservation. Without overwrite, it fails if there is any.
func (m *Manager) clearRegistrations(ctx context.Context, session *initiator.Session, overwrite bool) error {
	keys, err := session.ReadKeys(ctx)
	if err != nil || len(keys) == 0 {
		return err
	}
	if !overwrite {
		return fmt.Errorf("it has %d registered keys, so it may be in use; pass --overwrite to erase it", len(keys))
	}
	key := base.LeaderKey(m.leader.Term())
	return cmp.Or(session.Register(ctx, key), session.ReserveOut(ctx, scsi.Clear, 0, key, 0))
}

func checkEmpty(ctx context.Context, session *initiator.Session, deviceSize uint64) error {
	for index := range uint64(sampleCount) {
		offset := base.DeviceOffset((deviceSize - sampleSize) / (sampleCount - 1) * index)
		data, err := session.Query(ctx, scsi.NewRead(offset.LBA(), sampleSize/base.SectorSize), sampleSize, sampleSize)
		if err != nil {
			return err
		}
		if slices.Max(data) != 0 {
			return fmt.Errorf("it holds data near offset %d; pass --overwrite to erase it", offset)
		}
	}
	return nil
}

// tryFencing fences a second session and zeroes the first blocks.
func (m *Manager) tryFencing(ctx context.Context, session *initiator.Session, unit metadata.Unit) error {
	key := base.LeaderKey(m.leader.Term())
	victim, err := m.config.logIn(ctx, m.leader.Term(), unit, dataInitiatorName)
	if err != nil {
		return err
	}
	defer victim.Close()
	if err := session.Register(ctx, key); err != nil {
		return fmt.Errorf("it refuses a registration with APTPL: %w", err)
	}
	if err := cmp.Or(session.Reserve(ctx, key), victim.Register(ctx, probeKey)); err != nil {
		return fmt.Errorf("it refuses a reservation of type 6h: %w", err)
	}
	if err := session.PreemptAndAbort(ctx, key, probeKey); err != nil {
		return fmt.Errorf("it does not support PREEMPT AND ABORT: %w", err)
	}
	if err := (fenceDevice{Session: session}).Flush(ctx); err != nil {
		return fmt.Errorf("it does not support SYNCHRONIZE CACHE: %w", err)
	}
	write := initiator.Command{CDB: scsi.NewWrite(0, 1), Output: slices.Repeat([]byte{0xff}, base.SectorSize)}
	if err := victim.ExecuteRetrying(ctx, &write); !scsi.HasStatus(err, scsi.StatusReservationConflict) {
		return errors.Join(errors.New("it gave no RESERVATION CONFLICT to a preempted writer"), err)
	}
	zeroing := initiator.Command{CDB: scsi.NewWriteZeroes(0, extentio.MaxZeroingSize/base.SectorSize), Output: make([]byte, base.SectorSize)}
	if err := cmp.Or(session.ExecuteRetrying(ctx, &write), session.ExecuteRetrying(ctx, &zeroing)); err != nil {
		return fmt.Errorf("it does not support WRITE SAME with UNMAP of 2 MiB (on Linux LIO, set emulate_tpws=1): %w", err)
	}
	sector, err := session.Query(ctx, scsi.NewRead(0, 1), base.SectorSize, base.SectorSize)
	if err == nil && slices.Max(sector) != 0 {
		return errors.New("a sector does not read as zeros after WRITE SAME with UNMAP")
	}
	return err
}
