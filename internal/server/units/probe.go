package units

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/reuselog"
)

const (
	// ProbeKey is the victim of the trial fence. No host is ever issued a key this high.
	ProbeKey base.Key = 1 << 62
	// minDeviceSize is a little over 16 MiB, which leaves space for the reuse log.
	minDeviceSize = 65 * 256 << 10
)

// probe tries on a third-party logical unit everything that the promises need of it.
//
// Its leader may be paused at any point, and continue after a successor has added the
// unit. So it changes nothing except under a registration that it has confirmed (safety
// rule 3). The successor's own probe sees that registration and removes it.
type probe struct {
	session *initiator.Session
	key     base.Key
	// identity names this addition. It is zero before cluster version 3.
	identity reuselog.Extension
	// confirmTerm succeeds only if the leader's term was still current after the call began.
	confirmTerm func(context.Context) error
	// logInVictim opens a session of another initiator, always with the same name and ISID.
	logInVictim func(context.Context) (*initiator.Session, error)
}

// run returns the allocatable size of the unit, or says why it is unfit. It leaves no registration.
func (p probe) run(ctx context.Context, overwrite bool) (size uint64, err error) {
	err = checkPersistence(ctx, p.session)
	if err != nil {
		return 0, err
	}
	err = p.removeExistingKeys(ctx, overwrite)
	if err != nil {
		return 0, err
	}
	deviceSize, err := p.session.ReadCapacity(ctx) // Linux LIO refuses this under another initiator's reservation.
	switch {
	case err != nil:
	case deviceSize < minDeviceSize:
		err = fmt.Errorf("it has %d bytes, fewer than %d", deviceSize, minDeviceSize)
	default:
		err = checkQueueErrorManagement(ctx, p.session)
	}
	if err == nil && !overwrite {
		err = checkEmpty(ctx, p.session, deviceSize, time.Now().Add(scanTimeout))
	}
	if err == nil {
		err = p.register(ctx, p.session, p.key)
	}
	if err != nil {
		return 0, err
	}
	err = p.tryFencing(ctx)
	if err == nil {
		err = p.tryZeroing(ctx)
	}
	size = reuselog.GetAllocatableSize(deviceSize)
	if err == nil && p.identity.Incarnation != 0 {
		err = p.writeIdentity(ctx, size)
	}
	return size, errors.Join(err, p.clearKeys(ctx))
}

func (p probe) getSession(context.Context, base.UnitID) (*initiator.Session, error) {
	return p.session, nil
}

// writeIdentity starts the reuse log at logOffset with empty records, after which no earlier user accepts the logical unit.
func (p probe) writeIdentity(ctx context.Context, logOffset uint64) error {
	var list extentio.CommandList
	list.AddWrite(mapDevice(0), base.FileOffset(logOffset), bytes.Repeat(reuselog.Record{Extension: p.identity}.Encode(), reuselog.IdentitySlotCount))
	list.AddFlush(0)
	return extentio.Sessions(p.getSession).Execute(ctx, list.Commands())
}

// register registers key for session, and undoes that unless the term is still current.
func (p probe) register(ctx context.Context, session *initiator.Session, key base.Key) error {
	err := session.Register(ctx, key)
	if err != nil {
		return fmt.Errorf("it refuses a registration with APTPL: %w", err)
	}
	err = p.confirmTerm(ctx)
	if err != nil {
		_ = session.Register(ctx, 0) // If this fails, the registration stays unused.
	}
	return err
}

// clearKeys removes all keys and the reservation, provided that p.key is still registered.
func (p probe) clearKeys(ctx context.Context) error {
	return p.session.ReserveOut(ctx, scsi.Clear, 0, p.key, 0)
}

// removeExistingKeys fails if there is any key, unless overwrite is set.
func (p probe) removeExistingKeys(ctx context.Context, overwrite bool) error {
	keys, err := p.session.ReadKeys(ctx)
	if err != nil || len(keys) == 0 {
		return err
	}
	if !overwrite {
		return fmt.Errorf("it has %d registered keys, so it may be in use, or an earlier 'unit add' was interrupted; pass --overwrite to erase it", len(keys))
	}
	err = p.register(ctx, p.session, p.key)
	if err != nil {
		return err
	}
	return p.clearKeys(ctx)
}

// logInTwice returns a session that has reinstated an earlier one (safety rule 6).
func (p probe) logInTwice(ctx context.Context) (*initiator.Session, error) {
	first, err := p.logInVictim(ctx)
	if err != nil {
		return nil, err
	}
	defer first.Close()
	second, err := p.logInVictim(ctx)
	if err != nil {
		return nil, fmt.Errorf("it refuses to reinstate a session: %w", err)
	}
	err = first.Execute(ctx, &initiator.Command{CDB: scsi.NewTestUnitReady()})
	if !errors.Is(err, initiator.ErrSessionLost) {
		second.Close()
		return nil, errors.New("a second login with the same ISID does not end the first session, so a late write could undo a newer one")
	}
	return second, nil
}

// tryFencing reserves the unit and fences a second initiator.
func (p probe) tryFencing(ctx context.Context) error {
	err := p.session.Reserve(ctx, p.key)
	if err != nil {
		return fmt.Errorf("it refuses a reservation of type 6h: %w", err)
	}
	victim, err := p.logInTwice(ctx)
	if err != nil {
		return err
	}
	defer victim.Close()
	err = p.register(ctx, victim, ProbeKey)
	if err != nil {
		return err
	}
	keyCheck := &new(extentio.CommandList).AddKeyCheck(0)[0].Command
	err = victim.ExecuteRetrying(ctx, keyCheck)
	if err != nil {
		return fmt.Errorf("it refuses a READ of no sectors from a registered initiator: %w", err)
	}
	err = p.session.PreemptAndAbort(ctx, p.key, ProbeKey)
	if err != nil {
		return fmt.Errorf("it does not support PREEMPT AND ABORT: %w", err)
	}
	write := &initiator.Command{CDB: scsi.NewWrite(0, 1), Output: make([]byte, base.SectorSize)}
	for _, command := range []*initiator.Command{keyCheck, write} { // Safety rules 12 and 2.
		err = victim.ExecuteRetrying(ctx, command)
		if !scsi.HasStatus(err, scsi.StatusReservationConflict) {
			return errors.Join(fmt.Errorf("it gave no RESERVATION CONFLICT to command %02Xh of a preempted initiator", byte(command.CDB.Opcode())), err)
		}
	}
	return nil
}

// tryZeroing writes the first blocks, and zeroes a range of them that is aligned only to sectors.
func (p probe) tryZeroing(ctx context.Context) error {
	const size = extentio.MaxZeroingSize + 2*base.SectorSize
	sessions := extentio.Sessions(p.getSession)
	device, expected := mapDevice(0), bytes.Repeat([]byte{0xff}, size)
	err := sessions.Execute(ctx, new(extentio.CommandList).AddWrite(device, 0, expected))
	if err != nil {
		return fmt.Errorf("it refuses writes of 256 KiB: %w", err)
	}
	for _, zeroed := range []base.FileRange{{Start: base.SectorSize, End: size - base.SectorSize}, {End: size}} {
		err = sessions.Execute(ctx, new(extentio.CommandList).AddZeroing(device, zeroed))
		if err != nil {
			return fmt.Errorf("it does not support WRITE SAME of 2 MiB: %w", err)
		}
		err = fenceDevice{Session: p.session}.Flush(ctx)
		if err != nil {
			return fmt.Errorf("it does not support SYNCHRONIZE CACHE: %w", err)
		}
		actual := make([]byte, size)
		err = sessions.Read(ctx, device, 0, actual)
		if err != nil {
			return fmt.Errorf("it refuses reads of 256 KiB: %w", err)
		}
		clear(expected[zeroed.Start:zeroed.End])
		if !bytes.Equal(actual, expected) {
			return errors.New("it does not return what WRITE and WRITE SAME have written")
		}
	}
	return nil
}

// listDesignators returns the NAA and EUI-64 designators of the logical unit (SPC-4 §7.8.6).
func listDesignators(ctx context.Context, session *initiator.Session) ([]scsi.Designator, error) {
	const maxSize = 1024
	page, err := session.Query(ctx, scsi.NewInquiryVPD(scsi.DeviceIdentificationPage, maxSize), 0, maxSize)
	if err != nil {
		return nil, err
	}
	return scsi.ListUnitDesignators(page), nil
}

// ReadDesignator returns the first of listDesignators.
func ReadDesignator(ctx context.Context, session *initiator.Session) (designator []byte, isEUI64 bool, err error) {
	designators, err := listDesignators(ctx, session)
	if err != nil {
		return nil, false, err
	}
	if len(designators) > 0 {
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

// checkQueueErrorManagement requires QERR = 00b in the control mode page (SPC-4 §7.5.8), if there is one. With another
// value a CHECK CONDITION aborts the other commands of its nexus, which get neither a status nor a unit attention (SAM-5 §5.6).
func checkQueueErrorManagement(ctx context.Context, session *initiator.Session) error {
	const controlPage, headerSize, maxSize = 0x0a, 4, 255
	data, err := session.Query(ctx, scsi.NewModeSense(controlPage, maxSize), headerSize, maxSize)
	if scsi.GetSense(err).Key == scsi.IllegalRequest {
		return nil
	} else if err != nil {
		return fmt.Errorf("read its control mode page: %w", err)
	}
	page := data[min(headerSize+int(data[3]), len(data)):] // It follows the block descriptors.
	if len(page) < 4 || page[0]&0x7f != controlPage {
		return nil
	}
	if queueErrorManagement := page[3] >> 1 & 0x03; queueErrorManagement != 0 {
		return fmt.Errorf("its control mode page has QERR = %02bb, so an error would abort other commands without a status; set QERR to 0 on the target", queueErrorManagement)
	}
	return nil
}
