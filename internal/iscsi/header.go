// Package iscsi holds the RFC 7143 wire format that the initiator and the
// target share. A bare section number refers to that RFC.
package iscsi

import (
	"encoding/binary"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/scsi"
)

// HeaderSize is the length of the basic header segment (§11.2.1).
const HeaderSize = 48

// Header is a basic header segment. Convert a received slice to *Header to
// read it without a copy.
type Header [HeaderSize]byte

// Opcode is the type of a PDU (§11.2.1.2).
type Opcode byte

// Initiator and target opcodes.
const (
	OpNOPOut         Opcode = 0x00
	OpCommand        Opcode = 0x01
	OpTaskRequest    Opcode = 0x02
	OpLoginRequest   Opcode = 0x03
	OpTextRequest    Opcode = 0x04
	OpDataOut        Opcode = 0x05
	OpLogoutRequest  Opcode = 0x06
	OpNOPIn          Opcode = 0x20
	OpResponse       Opcode = 0x21
	OpTaskResponse   Opcode = 0x22
	OpLoginResponse  Opcode = 0x23
	OpTextResponse   Opcode = 0x24
	OpDataIn         Opcode = 0x25
	OpLogoutResponse Opcode = 0x26
	OpR2T            Opcode = 0x31
	OpAsyncMessage   Opcode = 0x32
	OpReject         Opcode = 0x3f
)

// Bits of header byte 1.
const (
	FlagFinal     = 0x80
	FlagRead      = 0x40 // SCSI Command.
	FlagWrite     = 0x20 // SCSI Command.
	FlagOverflow  = 0x04 // SCSI Response and Data-In.
	FlagUnderflow = 0x02 // SCSI Response and Data-In.
	FlagStatus    = 0x01 // Data-In.
	FlagTransit   = 0x80 // Login.
	FlagContinue  = 0x40 // Login and Text.
)

// FlagNeighbor, in a SCSI Response or a final Data-In, says that another session syncs small writes.
// The bit is reserved, so only a session that negotiated KeyFlushReceipt gets it.
const FlagNeighbor = 0x20

// Task attributes, in the low bits of a SCSI Command's flags (§11.3.1).
const (
	AttributeMask    = 0x07
	AttributeSimple  = 0x01
	AttributeOrdered = 0x02
)

// ReservedTag is the task tag or transfer tag that names no task.
const ReservedTag = 0xffffffff

// Field is the offset of a 32-bit header field. Its meaning depends on the opcode.
type Field int

// 32-bit header fields.
const (
	FieldTaskTag           Field = 16
	FieldTransferTag       Field = 20
	FieldExpectedLength    Field = 20 // SCSI Command.
	FieldReferencedTaskTag Field = 20 // Task Management Request.
	FieldCmdSN             Field = 24
	FieldStatSN            Field = 24
	FieldExpStatSN         Field = 28
	FieldExpCmdSN          Field = 28
	FieldMaxCmdSN          Field = 32
	FieldRefCmdSN          Field = 32 // Task Management Request.
	FieldDataSN            Field = 36 // Also R2TSN and ExpDataSN.
	FieldBufferOffset      Field = 40
	FieldResidualCount     Field = 44
	FieldDesiredLength     Field = 44 // R2T.
)

const immediateBit = 0x40

// NewHeader returns a header for a data segment of dataLength bytes.
func NewHeader(opcode Opcode, flags byte, dataLength int) Header {
	return Header{0: byte(opcode), 1: flags, 5: byte(dataLength >> 16), 6: byte(dataLength >> 8), 7: byte(dataLength)}
}

// Opcode returns the PDU type.
func (h *Header) Opcode() Opcode { return Opcode(h[0] & 0x3f) }

// IsImmediate reports whether the request bypasses command numbering (§4.2.2.1).
func (h *Header) IsImmediate() bool { return h[0]&immediateBit != 0 }

// SetImmediate marks the request for immediate delivery.
func (h *Header) SetImmediate() { h[0] |= immediateBit }

// Flags returns byte 1.
func (h *Header) Flags() byte { return h[1] }

// Status returns the SCSI status of a SCSI Response or a final Data-In.
func (h *Header) Status() scsi.Status { return scsi.Status(h[3]) }

// AdditionalLength returns the length of the additional header segments in bytes.
func (h *Header) AdditionalLength() int { return int(h[4]) * 4 }

// DataLength returns the length of the data segment without its padding.
func (h *Header) DataLength() int { return int(binary.BigEndian.Uint32(h[4:]) & 0xffffff) }

// Get returns a 32-bit field.
func (h *Header) Get(field Field) uint32 { return binary.BigEndian.Uint32(h[field:]) }

// Set stores a 32-bit field.
func (h *Header) Set(field Field, value uint32) { binary.BigEndian.PutUint32(h[field:], value) }

// LUN returns the logical unit number in its 8-byte SAM encoding.
func (h *Header) LUN() uint64 { return binary.BigEndian.Uint64(h[8:]) }

// SetLUN stores a logical unit number in its 8-byte SAM encoding.
func (h *Header) SetLUN(lun uint64) { binary.BigEndian.PutUint64(h[8:], lun) }

// A session that negotiated KeyFlushReceipt carries it in fields of a SCSI Response that it has
// no other use for, unless the response has a residual. Protocol analyzers accept any value there.
const (
	fieldFlushCounterHigh   Field = 20 // SNACK tag.
	fieldFlushCounterLow    Field = 40 // Bidirectional read residual count.
	fieldFlushSignatureHigh Field = 36 // ExpDataSN.
	fieldFlushSignatureLow        = FieldResidualCount
)

// FlushReceipt returns the flush receipt of a SCSI Response. Without one, its counter is 0.
func (h *Header) FlushReceipt() base.FlushReceipt {
	return base.FlushReceipt{
		Counter:   base.FlushCounter(h.Get(fieldFlushCounterHigh))<<32 | base.FlushCounter(h.Get(fieldFlushCounterLow)),
		Signature: uint64(h.Get(fieldFlushSignatureHigh))<<32 | uint64(h.Get(fieldFlushSignatureLow)),
	}
}

// SetFlushReceipt stores the value that FlushReceipt returns.
func (h *Header) SetFlushReceipt(receipt base.FlushReceipt) {
	h.Set(fieldFlushCounterHigh, uint32(receipt.Counter>>32))
	h.Set(fieldFlushCounterLow, uint32(receipt.Counter))
	h.Set(fieldFlushSignatureHigh, uint32(receipt.Signature>>32))
	h.Set(fieldFlushSignatureLow, uint32(receipt.Signature))
}

// CDB returns the command descriptor block of a SCSI Command, aliasing h.
func (h *Header) CDB() *scsi.CDB { return (*scsi.CDB)(h[32:]) }

// PaddingLength returns the number of bytes that align a data segment to 4 bytes.
func PaddingLength(dataLength int) int { return -dataLength & 3 }

// IsSerialLess compares sequence numbers in RFC 1982 serial arithmetic.
func IsSerialLess(a, b uint32) bool { return int32(a-b) < 0 }
