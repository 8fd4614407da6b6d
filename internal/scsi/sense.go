package scsi

import (
	"encoding/binary"
	"fmt"
)

// SenseKey is the class of a CHECK CONDITION.
type SenseKey byte

// Sense keys.
const (
	NoSense        SenseKey = 0x0
	RecoveredError SenseKey = 0x1
	NotReady       SenseKey = 0x2
	MediumError    SenseKey = 0x3
	HardwareError  SenseKey = 0x4
	IllegalRequest SenseKey = 0x5
	UnitAttention  SenseKey = 0x6
	DataProtect    SenseKey = 0x7
	AbortedCommand SenseKey = 0xb
)

// Sense says why a command ended with CHECK CONDITION.
type Sense struct {
	Key  SenseKey
	Code uint16 // Additional sense code in the high byte, its qualifier in the low byte.
}

// Sense codes (SPC-4 §E.2).
var (
	SenseWriteError                        = Sense{MediumError, 0x0c00}
	SenseUnrecoveredReadError              = Sense{MediumError, 0x1100}
	SenseParameterListLengthError          = Sense{IllegalRequest, 0x1a00}
	SenseInvalidOpcode                     = Sense{IllegalRequest, 0x2000}
	SenseLBAOutOfRange                     = Sense{IllegalRequest, 0x2100}
	SenseInvalidFieldInCDB                 = Sense{IllegalRequest, 0x2400}
	SenseLUNNotSupported                   = Sense{IllegalRequest, 0x2500}
	SenseInvalidFieldInParameterList       = Sense{IllegalRequest, 0x2600}
	SenseInvalidRelease                    = Sense{IllegalRequest, 0x2604}
	SenseSavingParametersNotSupported      = Sense{IllegalRequest, 0x3900}
	SenseInsufficientRegistrationResources = Sense{IllegalRequest, 0x5504}
	SenseSpaceAllocationFailed             = Sense{DataProtect, 0x2707}
	SenseLogicalUnitReset                  = Sense{UnitAttention, 0x2903}
	SenseReservationsPreempted             = Sense{UnitAttention, 0x2a03}
	SenseReservationsReleased              = Sense{UnitAttention, 0x2a04}
	SenseReportedLUNsChanged               = Sense{UnitAttention, 0x3f0e}
	SenseRegistrationsPreempted            = Sense{UnitAttention, 0x2a05}
	SenseProtocolServiceCRCError           = Sense{AbortedCommand, 0x4705}
)

// Err returns the outcome of a command that ends with CHECK CONDITION and s.
func (s Sense) Err() error { return &StatusError{StatusCheckCondition, s} }

// IsReset reports a unit attention for a power-on, a reset or a lost nexus.
func (s Sense) IsReset() bool { return s.Key == UnitAttention && s.Code>>8 == 0x29 }

// ReportsAbortedCommands reports a reset, or COMMANDS CLEARED by another initiator or the device (SAM-5 §5.6).
func (s Sense) ReportsAbortedCommands() bool {
	return s.IsReset() || s.Key == UnitAttention && s.Code>>8 == 0x2f
}

// IsRejection reports whether err is the failure of one command for a cause that
// neither a new session nor a short wait removes, such as a bad block or a full disk.
// Every other error concerns the session, the reservation or a passing state of the target.
func IsRejection(err error) bool {
	const notReadyCode = 0x04 // Linux LIO reports a failure of its backing store as NOT READY with 08h.
	switch sense := GetSense(err); sense.Key {
	case NoSense, RecoveredError, UnitAttention, AbortedCommand:
		return false
	case NotReady:
		return sense.Code>>8 != notReadyCode
	default:
		return true
	}
}

// FixedSenseSize is the length of fixed-format sense data (SPC-4 §4.5.3).
const FixedSenseSize = 18

const (
	fixedSenseFormat      = 0x70
	descriptorSenseFormat = 0x72
)

func (s Sense) String() string {
	return fmt.Sprintf("sense key %Xh, ASC/ASCQ %02Xh/%02Xh", byte(s.Key), s.Code>>8, s.Code&0xff)
}

// AppendFixed appends s to buffer as fixed-format sense data.
func (s Sense) AppendFixed(buffer []byte) []byte {
	data := [FixedSenseSize]byte{0: fixedSenseFormat, 2: byte(s.Key), 7: FixedSenseSize - 8}
	binary.BigEndian.PutUint16(data[12:], s.Code)
	return append(buffer, data[:]...)
}

// ParseSense decodes sense data of either format. Truncated data gives the zero Sense.
func ParseSense(data []byte) Sense {
	const formatMask = 0x7e // Ignores the VALID bit and the current or deferred bit.
	switch {
	case len(data) >= 14 && data[0]&formatMask == fixedSenseFormat:
		return Sense{SenseKey(data[2] & 0x0f), binary.BigEndian.Uint16(data[12:])}
	case len(data) >= 4 && data[0]&formatMask == descriptorSenseFormat:
		return Sense{SenseKey(data[1] & 0x0f), binary.BigEndian.Uint16(data[2:])}
	}
	return Sense{}
}

// IsDeferredError reports whether sense data describes the failure of an earlier command that returned GOOD.
func IsDeferredError(data []byte) bool {
	const formatMask, deferredFormats = 0x7d, 0x71 // Response codes 71h and 73h.
	return len(data) > 0 && data[0]&formatMask == deferredFormats
}
