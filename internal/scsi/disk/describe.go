package disk

import (
	"encoding/binary"
	"encoding/hex"
	"math"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/scsi"
)

const (
	sectorsPerBlockExponent = 3
	sectorsPerBlock         = 1 << sectorsPerBlockExponent
)

// Describe answers a supported command that involves neither the medium, nor reservations, nor sense data.
func (d *Disk) Describe(cdb *scsi.CDB) (data []byte, err error) {
	lastAddress := d.getSectorCount() - 1
	switch cdb.Opcode() {
	case scsi.OpInquiry:
		data, err = d.answerInquiry(cdb)
	case scsi.OpModeSense6, scsi.OpModeSense10:
		data, err = answerModeSense(cdb)
	case scsi.OpReportLUNs:
		data, err = reportLUNs(cdb)
	case scsi.OpMaintenanceIn:
		data, err = reportOpcodes(cdb)
	case scsi.OpReadCapacity10:
		data = binary.BigEndian.AppendUint32(nil, uint32(min(lastAddress, math.MaxUint32)))
		data = binary.BigEndian.AppendUint32(data, base.SectorSize)
	case scsi.OpServiceActionIn16:
		const flagLBPME, flagLBPRZ = 0x80, 0x40
		data = []byte{13: sectorsPerBlockExponent, 14: flagLBPME | flagLBPRZ, 31: 0}
		binary.BigEndian.PutUint64(data, lastAddress)
		binary.BigEndian.PutUint32(data[8:], base.SectorSize)
	}
	return TruncateReply(cdb, data), err
}

// DescribeMissingLUN answers any command for a LUN other than 0.
func (d *Disk) DescribeMissingLUN(cdb *scsi.CDB) ([]byte, error) {
	switch cdb.Opcode() {
	case scsi.OpReportLUNs:
		return d.Describe(cdb)
	case scsi.OpRequestSense:
		return ReportSense(cdb, func() scsi.Sense { return scsi.SenseLUNNotSupported })
	case scsi.OpInquiry:
		if cdb[1] != 0 { // There is no vital product data to return.
			break
		}
		const noDevice = 0x7f
		data := encodeStandardInquiry()
		data[0] = noDevice
		return TruncateReply(cdb, data), nil
	}
	return nil, scsi.SenseLUNNotSupported.Err()
}

// ReportSense answers REQUEST SENSE (SPC-4 §6.39). It calls takeSense only if it succeeds.
func ReportSense(cdb *scsi.CDB, takeSense func() scsi.Sense) ([]byte, error) {
	const flagDescriptorFormat = 0x01
	if cdb[1]&flagDescriptorFormat != 0 {
		return nil, scsi.SenseInvalidFieldInCDB.Err()
	}
	return TruncateReply(cdb, takeSense().AppendFixed(nil)), nil
}

// reportLUNs implements SPC-4 §6.33.
func reportLUNs(cdb *scsi.CDB) ([]byte, error) {
	const selectOrdinary, selectWellKnown, selectAll = 0, 1, 2
	switch cdb[2] {
	case selectOrdinary, selectAll:
		return []byte{3: 8, 15: 0}, nil // A list of LUN 0.
	case selectWellKnown:
		return make([]byte, 8), nil
	}
	return nil, scsi.SenseInvalidFieldInCDB.Err()
}

// Vital product data pages.
const (
	pageSupportedPages  = 0x00
	pageSerialNumber    = 0x80
	pageIdentification  = scsi.DeviceIdentificationPage
	pageBlockLimits     = 0xb0
	pageCharacteristics = 0xb1
	pageProvisioning    = 0xb2
)

func (d *Disk) answerInquiry(cdb *scsi.CDB) ([]byte, error) {
	const flagEVPD = 0x01
	if cdb[1] == 0 && cdb[2] == 0 {
		return encodeStandardInquiry(), nil
	}
	page := d.encodeVPDPage(cdb[2])
	if cdb[1] != flagEVPD || page == nil {
		return nil, scsi.SenseInvalidFieldInCDB.Err()
	}
	page[1], page[3] = cdb[2], byte(len(page)-4)
	return page, nil
}

// encodeStandardInquiry implements SPC-4 §6.6.2.
func encodeStandardInquiry() []byte {
	const size, versionSPC4, formatHierarchical, flagCommandQueuing = 96, 0x06, 0x12, 0x02
	data := [size]byte{2: versionSPC4, 3: formatHierarchical, 4: size - 5, 7: flagCommandQueuing}
	copy(data[8:], "FENCEFS "+"Storage unit    "+"0001")
	copy(data[58:], "\x00\xa0\x09\x60\x04\x60\x04\xc0") // SAM-5, iSCSI, SPC-4, SBC-3.
	return data[:]
}

// encodeVPDPage returns a page with a blank 4-byte header, or nil if it is not supported.
func (d *Disk) encodeVPDPage(pageCode byte) []byte {
	switch pageCode {
	case pageSupportedPages:
		return []byte{4: pageSupportedPages, pageSerialNumber, pageIdentification, pageBlockLimits, pageCharacteristics, pageProvisioning}
	case pageSerialNumber:
		return hex.AppendEncode(make([]byte, 4), d.Designator[:])
	case pageIdentification:
		const codeSetBinary = 1
		return append([]byte{4: codeSetBinary, scsi.DesignatorNAA, 0, byte(len(d.Designator))}, d.Designator[:]...)
	case pageBlockLimits:
		return d.encodeBlockLimits()
	case pageCharacteristics:
		const nonRotating = 1
		return []byte{5: nonRotating, 63: 0}
	case pageProvisioning:
		const flagLBPU, flagLBPWS, flagLBPWS10, flagLBPRZ, thin = 0x80, 0x40, 0x20, 0x04, 2
		return []byte{5: flagLBPU | flagLBPWS | flagLBPWS10 | flagLBPRZ, thin, 0}
	}
	return nil
}

// encodeBlockLimits implements SBC-4 §6.6.4.
func (d *Disk) encodeBlockLimits() []byte {
	const flagWSNZ, flagAlignmentValid = 0x01, 0x80
	page := []byte{4: flagWSNZ, 7: sectorsPerBlock, 31: sectorsPerBlock, 32: flagAlignmentValid, 63: 0}
	binary.BigEndian.PutUint32(page[8:], uint32(d.MaxTransferLength/base.SectorSize))
	binary.BigEndian.PutUint32(page[20:], math.MaxUint32) // UNMAP has no length limit.
	binary.BigEndian.PutUint32(page[24:], maxUnmapDescriptorCount)
	binary.BigEndian.PutUint64(page[36:], math.MaxUint32) // Nor has WRITE SAME.
	return page
}

// modePages holds the mode pages, none of which is changeable.
var modePages = [][]byte{
	// Caching (SBC-4 §6.5.6): the write cache is enabled.
	{0x08, 18, 0x04, 19: 0},
	// Control (SPC-4 §7.5.8): a task set per nexus, unrestricted reordering of SIMPLE
	// tasks, TASK ABORTED status for commands that another nexus aborts, no busy timeout.
	{0x0a, 10, 0x20, 0x10, 0, 0x40, 0, 0, 0xff, 0xff, 0, 0},
}

// answerModeSense implements SPC-4 §6.13 and §6.14, without block descriptors.
func answerModeSense(cdb *scsi.CDB) ([]byte, error) {
	const allPages, allSubpages, changeableValues, savedValues, flagDPOFUA = 0x3f, 0xff, 1, 3, 0x10
	pageControl, pageCode, subpageCode := cdb[2]>>6, cdb[2]&allPages, cdb[3]
	var pages []byte
	for _, page := range modePages {
		if pageCode == page[0] || pageCode == allPages {
			pages = append(pages, page...)
			if pageControl == changeableValues {
				clear(pages[len(pages)-int(page[1]):])
			}
		}
	}
	switch {
	case pageControl == savedValues:
		return nil, scsi.SenseSavingParametersNotSupported.Err()
	case pages == nil || subpageCode != 0 && subpageCode != allSubpages:
		return nil, scsi.SenseInvalidFieldInCDB.Err()
	case cdb.Opcode() == scsi.OpModeSense6:
		return append([]byte{byte(len(pages) + 3), 0, flagDPOFUA, 0}, pages...), nil
	}
	return append([]byte{1: byte(len(pages) + 6), 3: flagDPOFUA, 7: 0}, pages...), nil
}
