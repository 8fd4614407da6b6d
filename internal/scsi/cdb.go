// Package scsi encodes and decodes the SPC-4 and SBC-3 commands, status codes
// and sense data that hosts and units exchange.
//
// Section numbers are those of SPC-4 revision 36f and SBC-4 revision 22.
package scsi

import (
	"encoding/binary"

	"github.com/fencefs/fencefs/internal/base"
)

// CDB is a command descriptor block, zero-padded to the size that iSCSI carries.
type CDB [16]byte

// Opcode is the first byte of a CDB.
type Opcode byte

// Operation codes (SPC-4 §E.3.1).
const (
	OpTestUnitReady        Opcode = 0x00
	OpRequestSense         Opcode = 0x03
	OpRead6                Opcode = 0x08
	OpInquiry              Opcode = 0x12
	OpModeSense6           Opcode = 0x1a
	OpReadCapacity10       Opcode = 0x25
	OpRead10               Opcode = 0x28
	OpWrite10              Opcode = 0x2a
	OpSynchronizeCache10   Opcode = 0x35
	OpWriteSame10          Opcode = 0x41
	OpUnmap                Opcode = 0x42
	OpModeSense10          Opcode = 0x5a
	OpPersistentReserveIn  Opcode = 0x5e
	OpPersistentReserveOut Opcode = 0x5f
	OpRead16               Opcode = 0x88
	OpWrite16              Opcode = 0x8a
	OpSynchronizeCache16   Opcode = 0x91
	OpWriteSame16          Opcode = 0x93
	OpServiceActionIn16    Opcode = 0x9e
	OpReportLUNs           Opcode = 0xa0
	OpMaintenanceIn        Opcode = 0xa3
	OpRead12               Opcode = 0xa8
	OpWrite12              Opcode = 0xaa
)

// Service actions of SERVICE ACTION IN (16).
const (
	ServiceActionReadCapacity16 = 0x10
	ServiceActionGetLBAStatus   = 0x12
)

// Bits of CDB byte 1.
const (
	FlagFUA   = 0x08 // READ and WRITE.
	FlagUnmap = 0x08 // WRITE SAME.
)

// Opcode returns the operation code of c.
func (c *CDB) Opcode() Opcode { return Opcode(c[0]) }

// ServiceAction returns the service action field, for the opcodes that have one.
func (c *CDB) ServiceAction() byte { return c[1] & 0x1f }

// AddressAndLength returns the fields whose position follows from the CDB's size (SPC-4 §4.2.2).
func (c *CDB) AddressAndLength() (address, length uint64) {
	order := binary.BigEndian
	switch groupCode := c[0] >> 5; groupCode {
	case 0:
		return uint64(order.Uint32(c[:]) & 0x1fffff), uint64(c[4])
	case 4:
		return order.Uint64(c[2:]), uint64(order.Uint32(c[10:]))
	case 5:
		return uint64(order.Uint32(c[2:])), uint64(order.Uint32(c[6:]))
	}
	return uint64(order.Uint32(c[2:])), uint64(order.Uint16(c[7:]))
}

// GroupNumber returns the GROUP NUMBER field of a WRITE (16) or a SYNCHRONIZE CACHE (10),
// with which an initiator classifies its commands, and 0 for any other command.
func (c *CDB) GroupNumber() byte {
	if c.Opcode() != OpWrite16 && c.Opcode() != OpSynchronizeCache10 {
		return 0
	}
	return c[c.getGroupNumberIndex()] & 0x1f
}

// SetGroupNumber sets the GROUP NUMBER field of a WRITE (16) or a SYNCHRONIZE CACHE (10).
func (c *CDB) SetGroupNumber(number byte) { c[c.getGroupNumberIndex()] = number }

func (c *CDB) getGroupNumberIndex() int {
	if c.Opcode() == OpSynchronizeCache10 {
		return 6
	}
	return 14
}

func newBlockCDB(opcode Opcode, flags byte, address base.LBA, sectorCount uint32) CDB {
	cdb := CDB{byte(opcode), flags}
	binary.BigEndian.PutUint64(cdb[2:], uint64(address))
	binary.BigEndian.PutUint32(cdb[10:], sectorCount)
	return cdb
}

// NewRead returns READ (16).
func NewRead(address base.LBA, sectorCount uint32) CDB {
	return newBlockCDB(OpRead16, 0, address, sectorCount)
}

// NewWrite returns WRITE (16).
func NewWrite(address base.LBA, sectorCount uint32) CDB {
	return newBlockCDB(OpWrite16, 0, address, sectorCount)
}

// NewWriteZeroes returns WRITE SAME (16) with the UNMAP bit. Its data is one
// zeroed sector. Unlike UNMAP, which is a hint, the standard makes it guarantee zeros.
func NewWriteZeroes(address base.LBA, sectorCount uint32) CDB {
	return newBlockCDB(OpWriteSame16, FlagUnmap, address, sectorCount)
}

// ClearUnmap clears the UNMAP bit of a WRITE SAME, so that every sector is written.
func (c *CDB) ClearUnmap() { c[1] &^= FlagUnmap }

// NewSynchronizeCache returns SYNCHRONIZE CACHE (10) for the whole logical unit.
func NewSynchronizeCache() CDB { return CDB{byte(OpSynchronizeCache10)} }

// NewTestUnitReady returns TEST UNIT READY.
func NewTestUnitReady() CDB { return CDB{byte(OpTestUnitReady)} }

// NewModeSense returns MODE SENSE (6) for the current values of one mode page, without block descriptors.
func NewModeSense(page, allocationLength byte) CDB {
	return CDB{byte(OpModeSense6), 0x08, page, 0, allocationLength}
}

// NewReadCapacity returns READ CAPACITY (16).
func NewReadCapacity(allocationLength uint32) CDB {
	return newBlockCDB(OpServiceActionIn16, ServiceActionReadCapacity16, 0, allocationLength)
}

// NewGetLBAStatus returns GET LBA STATUS(16) for the blocks from lba on.
func NewGetLBAStatus(lba base.LBA, allocationLength uint32) CDB {
	return newBlockCDB(OpServiceActionIn16, ServiceActionGetLBAStatus, lba, allocationLength)
}

// NewInquiryVPD returns INQUIRY for one vital product data page.
func NewInquiryVPD(page byte, allocationLength uint16) CDB {
	cdb := CDB{byte(OpInquiry), 0x01, page}
	binary.BigEndian.PutUint16(cdb[3:], allocationLength)
	return cdb
}
