// Package disk is the command set of a thin-provisioned SBC-3 disk, without its
// medium: it validates and decodes commands, and builds the replies that
// describe the device. Its errors are of type *scsi.StatusError.
package disk

import (
	"encoding/binary"
	"slices"

	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
)

const serviceActionReportOpcodes = 0x0c

// commandSpec describes one supported operation code.
type commandSpec struct {
	access         reservation.Access // SPC-4 table 65, SBC-4 table 13.
	serviceActions []byte
	// usageMap marks the bits after the opcode that the device evaluates (SPC-4 §6.35.3).
	usageMap string
}

const (
	field16 = "\xff\xff"
	field32 = field16 + field16
	field64 = field32 + field32
)

var commandSpecs = [256]commandSpec{
	scsi.OpTestUnitReady:  {reservation.AccessNone, nil, "\x00\x00\x00\x00\x00"},
	scsi.OpRequestSense:   {reservation.AccessNone, nil, "\x00\x00\x00\xff\x00"},
	scsi.OpInquiry:        {reservation.AccessNone, nil, "\x01\xff" + field16 + "\x00"},
	scsi.OpReadCapacity10: {reservation.AccessNone, nil, "\x00\x00\x00\x00\x00\x00\x00\x00\x00"},
	scsi.OpReportLUNs:     {reservation.AccessNone, nil, "\x00\xff\x00\x00\x00" + field32 + "\x00\x00"},

	scsi.OpPersistentReserveIn:  {reservation.AccessNone, []byte{0, 1, 2, 3}, "\x00\x00\x00\x00\x00\x00" + field16 + "\x00"},
	scsi.OpPersistentReserveOut: {reservation.AccessNone, []byte{0, 1, 2, 3, 4, 5, 6}, "\x00\xff\x00\x00" + field32 + "\x00"},

	scsi.OpModeSense6:    {reservation.AccessRead, nil, "\x08\xff\xff\xff\x00"},
	scsi.OpModeSense10:   {reservation.AccessRead, nil, "\x18\xff\xff\x00\x00\x00" + field16 + "\x00"},
	scsi.OpMaintenanceIn: {reservation.AccessRead, []byte{serviceActionReportOpcodes}, "\x00\x87\xff" + field16 + field32 + "\x00\x00"},
	scsi.OpServiceActionIn16: {
		reservation.AccessRead, []byte{scsi.ServiceActionReadCapacity16, scsi.ServiceActionGetLBAStatus},
		"\x00" + field64 + field32 + "\x00\x00",
	},
	scsi.OpRead6:  {reservation.AccessRead, nil, "\x1f" + field16 + "\xff\x00"},
	scsi.OpRead10: {reservation.AccessRead, nil, "\x18" + field32 + "\x00" + field16 + "\x00"},
	scsi.OpRead12: {reservation.AccessRead, nil, "\x18" + field32 + field32 + "\x00\x00"},
	scsi.OpRead16: {reservation.AccessRead, nil, "\x18" + field64 + field32 + "\x00\x00"},

	scsi.OpWrite10:            {reservation.AccessWrite, nil, "\x18" + field32 + "\x00" + field16 + "\x00"},
	scsi.OpWrite12:            {reservation.AccessWrite, nil, "\x18" + field32 + field32 + "\x00\x00"},
	scsi.OpWrite16:            {reservation.AccessWrite, nil, "\x18" + field64 + field32 + "\x00\x00"},
	scsi.OpWriteSame10:        {reservation.AccessWrite, nil, "\x08" + field32 + "\x00" + field16 + "\x00"},
	scsi.OpWriteSame16:        {reservation.AccessWrite, nil, "\x09" + field64 + field32 + "\x00\x00"},
	scsi.OpUnmap:              {reservation.AccessWrite, nil, "\x00\x00\x00\x00\x00\x00" + field16 + "\x00"},
	scsi.OpSynchronizeCache10: {reservation.AccessWrite, nil, "\x00" + field32 + "\x00" + field16 + "\x00"},
	scsi.OpSynchronizeCache16: {reservation.AccessWrite, nil, "\x00" + field64 + field32 + "\x00\x00"},
}

// GetRequiredAccess returns what a reservation must permit for cdb to run. It fails if cdb is not supported.
func GetRequiredAccess(cdb *scsi.CDB) (reservation.Access, error) {
	const flagNACA = 0x04 // In the CONTROL byte, which is the last.
	spec := &commandSpecs[cdb.Opcode()]
	switch {
	case spec.usageMap == "":
		return 0, scsi.SenseInvalidOpcode.Err()
	case cdb[len(spec.usageMap)]&flagNACA != 0:
		return 0, scsi.SenseInvalidFieldInCDB.Err()
	case spec.serviceActions == nil:
	case !slices.Contains(spec.serviceActions, cdb.ServiceAction()):
		return 0, scsi.SenseInvalidFieldInCDB.Err()
	case cdb.Opcode() == scsi.OpServiceActionIn16 && cdb.ServiceAction() == scsi.ServiceActionReadCapacity16:
		return reservation.AccessNone, nil
	}
	return spec.access, nil
}

// Reporting options of REPORT SUPPORTED OPERATION CODES.
const (
	reportAllCommands = iota
	reportOpcode
	reportServiceAction
	reportEither
)

// reportOpcodes implements SPC-4 §6.35.
func reportOpcodes(cdb *scsi.CDB) ([]byte, error) {
	const flagReturnTimeouts, flagHasTimeouts, notSupported, supported = 0x80, 0x80, 1, 3
	var timeouts []byte
	if cdb[2]&flagReturnTimeouts != 0 {
		timeouts = []byte{1: 10, 11: 0} // A descriptor that specifies none.
	}
	option, opcode, serviceAction := cdb[2]&0x07, cdb[3], cdb[5]
	spec := commandSpecs[opcode]
	switch hasActions := spec.serviceActions != nil; {
	case option == reportAllCommands:
		return listCommands(timeouts), nil
	case option > reportEither, option == reportOpcode && hasActions, option == reportServiceAction && !hasActions && spec.usageMap != "":
		return nil, scsi.SenseInvalidFieldInCDB.Err()
	case spec.usageMap == "", hasActions && (cdb[4] != 0 || !slices.Contains(spec.serviceActions, serviceAction)):
		return []byte{0, notSupported, 0, 0}, nil
	}
	data := slices.Concat([]byte{0, supported, 0, byte(len(spec.usageMap) + 1), opcode}, []byte(spec.usageMap), timeouts)
	if spec.serviceActions != nil {
		data[5] |= serviceAction
	}
	if timeouts != nil {
		data[1] |= flagHasTimeouts
	}
	return data, nil
}

func listCommands(timeouts []byte) []byte {
	const flagServiceActionValid, flagHasTimeouts = 0x01, 0x02
	data := make([]byte, 4)
	for opcode, spec := range &commandSpecs {
		serviceActions, flags := spec.serviceActions, byte(flagServiceActionValid)
		if serviceActions == nil && spec.usageMap != "" {
			serviceActions, flags = []byte{0}, 0
		}
		if timeouts != nil {
			flags |= flagHasTimeouts
		}
		for _, serviceAction := range serviceActions {
			data = append(data, byte(opcode), 0, 0, serviceAction, 0, flags, 0, byte(len(spec.usageMap)+1))
			data = append(data, timeouts...)
		}
	}
	binary.BigEndian.PutUint32(data, uint32(len(data)-4))
	return data
}

// TruncateReply cuts data to the allocation length of cdb.
func TruncateReply(cdb *scsi.CDB, data []byte) []byte {
	var allocationLength uint64
	switch cdb.Opcode() {
	case scsi.OpReadCapacity10:
		return data
	case scsi.OpInquiry:
		allocationLength = uint64(binary.BigEndian.Uint16(cdb[3:]))
	default:
		_, allocationLength = cdb.AddressAndLength()
	}
	return data[:min(uint64(len(data)), allocationLength)]
}
