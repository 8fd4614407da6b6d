package scsi

import (
	"io"
	"testing"
)

func TestIsRejection(t *testing.T) {
	for err, expected := range map[error]bool{
		SenseWriteError.Err():              true,
		SenseSpaceAllocationFailed.Err():   true,
		SenseInvalidFieldInCDB.Err():       true,
		Sense{HardwareError, 0x4400}.Err(): true,
		Sense{NotReady, 0x0800}.Err():      true,
		Sense{NotReady, 0x0401}.Err():      false,
		SenseLogicalUnitReset.Err():        false,
		SenseProtocolServiceCRCError.Err(): false,
		ErrReservationConflict:             false,
		ErrTaskSetFull:                     false,
		io.EOF:                             false,
	} {
		if IsRejection(err) != expected {
			t.Errorf("IsRejection(%v) is %v, expected %v", err, !expected, expected)
		}
	}
}
