package disk

import (
	"encoding/binary"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/scsi"
)

const maxUnmapDescriptorCount = 256

// Disk is the identity and geometry of a logical unit.
type Disk struct {
	Designator        [16]byte // NAA format 6.
	Size              uint64   // In bytes.
	MaxTransferLength uint64   // In bytes.
	// HasLayers admits addresses with a layer handle, and the vendor-specific commands of layers.
	HasLayers bool
}

// Operation is what a command does to the medium.
type Operation uint8

// Operations. Those from OperationWrite onward change data.
const (
	OperationNone Operation = iota // The command does not access the medium.
	OperationRead
	OperationGetLBAStatus
	OperationFlush
	OperationLayerCommand // It has no Ranges.
	OperationWrite
	OperationWriteSame // Data is one sector to repeat.
	OperationDeallocate
)

// Request is a validated command. It may be reused to avoid allocation.
type Request struct {
	Operation Operation
	// Ranges lie inside the disk, or inside one layer of it. Only UNMAP has a number of them other than one.
	Ranges []base.DeviceRange
	Data   []byte // Aliases the command's data.
	IsFUA  bool
	// ConsumedLength is the amount of output data that the CDB calls for.
	ConsumedLength int
	LayerCommand   scsi.LayerCommand // Valid only for OperationLayerCommand.
}

// IsChange reports whether r changes data.
func (r *Request) IsChange() bool { return r.Operation >= OperationWrite }

func (r *Request) reset(operation Operation) {
	r.Operation, r.Ranges, r.Data, r.IsFUA, r.ConsumedLength = operation, r.Ranges[:0], nil, false, 0
}

// IsLayerCommand reports whether cdb is for DecodeLayerRequest. GetRequiredAccess does not support it.
func (d *Disk) IsLayerCommand(cdb *scsi.CDB) bool {
	return (cdb.Opcode() == scsi.OpLayerIn || cdb.Opcode() == scsi.OpLayerOut) && d.HasLayers
}

// DecodeLayerRequest is DecodeRequest for a command of layers.
func (d *Disk) DecodeLayerRequest(request *Request, cdb *scsi.CDB, data []byte) (err error) {
	request.reset(OperationLayerCommand)
	request.LayerCommand, err = scsi.DecodeLayerCommand(cdb, data, d.Size)
	request.ConsumedLength = len(data)
	return err
}

var zeroSector [base.SectorSize]byte

// DecodeRequest validates a supported command with its output data, and stores it in request.
func (d *Disk) DecodeRequest(request *Request, cdb *scsi.CDB, data []byte) error {
	request.reset(OperationNone)
	address, sectorCount := cdb.AddressAndLength()
	switch cdb.Opcode() {
	case scsi.OpRead6:
		request.Operation = OperationRead
		return d.addRange(request, address, (sectorCount+255)%256+1) // 0 means 256.
	case scsi.OpRead10, scsi.OpRead12, scsi.OpRead16:
		request.Operation = OperationRead
		return d.decodeTransfer(request, cdb)
	case scsi.OpWrite10, scsi.OpWrite12, scsi.OpWrite16:
		// If the transport supplied too little, the whole sectors are written and it reports the residual.
		request.Operation, request.ConsumedLength = OperationWrite, int(sectorCount*base.SectorSize)
		request.Data = data[:min(request.ConsumedLength, len(data)&^(base.SectorSize-1))]
		return d.decodeTransfer(request, cdb)
	case scsi.OpSynchronizeCache10, scsi.OpSynchronizeCache16:
		request.Operation = OperationFlush
		return d.addRange(request, address, sectorCount)
	case scsi.OpWriteSame10, scsi.OpWriteSame16:
		return d.decodeWriteSame(request, cdb, data)
	case scsi.OpUnmap:
		return d.decodeUnmap(request, cdb, data)
	case scsi.OpServiceActionIn16:
		if cdb.ServiceAction() == scsi.ServiceActionGetLBAStatus {
			request.Operation = OperationGetLBAStatus
			return d.addRange(request, address, max(1, min(d.getSectorCount()-d.stripHandle(address), 1<<31)))
		}
	}
	return nil
}

func (d *Disk) getSectorCount() uint64 { return d.Size / base.SectorSize }

// stripHandle returns the sector of the disk that a logical block address refers to.
func (d *Disk) stripHandle(address uint64) uint64 {
	const sectorsPerLayer = base.MaxLayeredUnitSize / base.SectorSize
	if d.HasLayers && address/sectorsPerLayer <= uint64(base.MaxLayerHandle) {
		return address % sectorsPerLayer
	}
	return address
}

func (d *Disk) addRange(request *Request, address, sectorCount uint64) error {
	if limit, sector := d.getSectorCount(), d.stripHandle(address); sector > limit || sectorCount > limit-sector {
		return scsi.SenseLBAOutOfRange.Err()
	}
	request.Ranges = append(request.Ranges, base.NewRange(base.LBA(address).Offset(), sectorCount*base.SectorSize))
	return nil
}

func (d *Disk) decodeTransfer(request *Request, cdb *scsi.CDB) error {
	const protectionMask = 0xe0
	address, sectorCount := cdb.AddressAndLength()
	if cdb[1]&protectionMask != 0 || sectorCount*base.SectorSize > d.MaxTransferLength {
		return scsi.SenseInvalidFieldInCDB.Err()
	}
	request.IsFUA = cdb[1]&scsi.FlagFUA != 0
	return d.addRange(request, address, sectorCount)
}

// decodeWriteSame implements SBC-4 §5.52 and §5.53.
func (d *Disk) decodeWriteSame(request *Request, cdb *scsi.CDB, data []byte) error {
	const flagNoDataOutBuffer = 0x01
	address, sectorCount := cdb.AddressAndLength()
	if err := d.addRange(request, address, sectorCount); err != nil {
		return err
	}
	request.ConsumedLength = base.SectorSize
	if cdb[1]&flagNoDataOutBuffer != 0 {
		data, request.ConsumedLength = zeroSector[:], 0
	}
	switch {
	case cdb[1]&^commandSpecs[cdb.Opcode()].usageMap[0] != 0 || sectorCount == 0 || len(data) != base.SectorSize:
		return scsi.SenseInvalidFieldInCDB.Err()
	case cdb[1]&scsi.FlagUnmap != 0 && [base.SectorSize]byte(data) == zeroSector:
		request.Operation = OperationDeallocate
	default:
		request.Operation, request.Data = OperationWriteSame, data
	}
	return nil
}

// decodeUnmap implements SBC-4 §5.35.
func (d *Disk) decodeUnmap(request *Request, cdb *scsi.CDB, data []byte) error {
	const headerSize, descriptorSize = 8, 16
	_, listLength := cdb.AddressAndLength()
	request.Operation, request.ConsumedLength = OperationDeallocate, int(listLength)
	switch {
	case cdb[1] != 0:
		return scsi.SenseInvalidFieldInCDB.Err()
	case listLength == 0:
		return nil
	case listLength < headerSize || len(data) < int(listLength):
		return scsi.SenseParameterListLengthError.Err()
	}
	descriptorCount := min(int(listLength)-headerSize, int(binary.BigEndian.Uint16(data[2:]))) / descriptorSize
	if descriptorCount > maxUnmapDescriptorCount {
		return scsi.SenseInvalidFieldInParameterList.Err()
	}
	for descriptor := range slices.Chunk(data[headerSize:][:descriptorCount*descriptorSize], descriptorSize) {
		if err := d.addRange(request, binary.BigEndian.Uint64(descriptor), uint64(binary.BigEndian.Uint32(descriptor[8:]))); err != nil {
			return err
		}
	}
	return nil
}

// EncodeLBAStatus returns a GET LBA STATUS reply with one descriptor (SBC-4 §5.6.2).
func EncodeLBAStatus(extent base.DeviceRange, isMapped bool) []byte {
	const replySize, deallocated = 24, 1
	data := [replySize]byte{3: replySize - 4}
	binary.BigEndian.PutUint64(data[8:], uint64(extent.Start.LBA()))
	binary.BigEndian.PutUint32(data[16:], uint32(extent.Length()/base.SectorSize))
	if !isMapped {
		data[20] = deallocated
	}
	return data[:]
}
