package scsi

import (
	"errors"
	"fmt"
)

// Status is a SCSI status code (RFC 7143 §11.4.2).
type Status byte

// Status codes.
const (
	StatusGood                Status = 0x00
	StatusCheckCondition      Status = 0x02
	StatusBusy                Status = 0x08
	StatusReservationConflict Status = 0x18
	StatusTaskSetFull         Status = 0x28
	StatusTaskAborted         Status = 0x40
)

var statusNames = map[Status]string{
	StatusGood:                "GOOD",
	StatusCheckCondition:      "CHECK CONDITION",
	StatusBusy:                "BUSY",
	StatusReservationConflict: "RESERVATION CONFLICT",
	StatusTaskSetFull:         "TASK SET FULL",
	StatusTaskAborted:         "TASK ABORTED",
}

func (s Status) String() string {
	if name, ok := statusNames[s]; ok {
		return name
	}
	return fmt.Sprintf("status %02Xh", byte(s))
}

// StatusError is the outcome of a command that did not end with GOOD.
type StatusError struct {
	Status Status
	Sense  Sense // Set only with StatusCheckCondition.
}

// Outcomes that carry no sense data.
var (
	ErrReservationConflict error = &StatusError{Status: StatusReservationConflict}
	ErrTaskAborted         error = &StatusError{Status: StatusTaskAborted}
	ErrTaskSetFull         error = &StatusError{Status: StatusTaskSetFull}
)

func (e *StatusError) Error() string {
	if e.Status == StatusCheckCondition {
		return fmt.Sprintf("SCSI %v, %v", e.Status, e.Sense)
	}
	return fmt.Sprintf("SCSI %v", e.Status)
}

// HasStatus reports whether err is a StatusError with the given status.
func HasStatus(err error, status Status) bool {
	statusError, ok := errors.AsType[*StatusError](err)
	return ok && statusError.Status == status
}

// GetSense returns the sense data of err, or the zero Sense if it has none.
func GetSense(err error) Sense {
	if statusError, ok := errors.AsType[*StatusError](err); ok {
		return statusError.Sense
	}
	return Sense{}
}
