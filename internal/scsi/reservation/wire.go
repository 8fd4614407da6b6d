package reservation

import (
	"encoding/binary"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/scsi"
)

// DecodeCommand parses a PERSISTENT RESERVE OUT from nexus (SPC-4 §6.16).
func DecodeCommand(nexus Nexus, cdb *scsi.CDB, parameters []byte) (Command, error) {
	switch {
	case len(parameters) >= scsi.ReserveOutParametersSize && parameters[20]&scsi.FlagSpecifyInitiatorPorts != 0:
		return Command{}, scsi.SenseInvalidFieldInParameterList.Err()
	case len(parameters) < scsi.ReserveOutParametersSize || binary.BigEndian.Uint32(cdb[5:]) != scsi.ReserveOutParametersSize:
		return Command{}, scsi.SenseParameterListLengthError.Err()
	}
	return Command{
		Nexus:     nexus,
		Action:    scsi.ReserveOutAction(cdb.ServiceAction()),
		Type:      scsi.ReservationType(cdb[2]), // A scope other than 0 makes it invalid.
		Key:       base.Key(binary.BigEndian.Uint64(parameters)),
		ActionKey: base.Key(binary.BigEndian.Uint64(parameters[8:])),
		APTPL:     parameters[20]&scsi.FlagAPTPL != 0,
	}, nil
}

// EncodeReport returns the data of a PERSISTENT RESERVE IN (SPC-4 §6.15).
func (s *State) EncodeReport(action scsi.ReserveInAction) []byte {
	const headerSize = 8
	data := make([]byte, headerSize)
	switch action {
	case scsi.ReportCapabilities:
		return s.encodeCapabilities()
	case scsi.ReadKeys:
		for _, key := range s.ListKeys() {
			data = binary.BigEndian.AppendUint64(data, uint64(key))
		}
	case scsi.ReadReservation:
		if s.Type != 0 {
			data = binary.BigEndian.AppendUint64(data, uint64(s.GetHolderKey()))
			data = append(data, 0, 0, 0, 0, 0, byte(s.Type), 0, 0)
		}
	case scsi.ReadFullStatus:
		for _, registration := range s.Registrations {
			data = s.appendFullStatus(data, registration)
		}
	}
	binary.BigEndian.PutUint32(data, s.Generation)
	binary.BigEndian.PutUint32(data[4:], uint32(len(data)-headerSize))
	return data
}

func (s *State) encodeCapabilities() []byte {
	const flagAllTargetPortsCapable, flagPersistenceCapable = 0x04, 0x01
	const flagTypeMaskValid, flagPersistenceActive = 0x80, 0x01
	data := []byte{0, 8, flagAllTargetPortsCapable | flagPersistenceCapable, flagTypeMaskValid, 0xea, 0x01, 0, 0} // All six types.
	if s.IsPersistent {
		data[3] |= flagPersistenceActive
	}
	return data
}

func (s *State) appendFullStatus(data []byte, registration Registration) []byte {
	const descriptorSize, relativeTargetPort, iscsiPortFormat = 24, 1, 0x45
	portName := registration.Nexus.String()
	nameSize := (len(portName) + 4) &^ 3 // NUL-terminated and padded (SPC-4 §7.6.4.6).
	descriptor := make([]byte, descriptorSize+4+nameSize)
	binary.BigEndian.PutUint64(descriptor, uint64(registration.Key))
	if s.IsHolder(registration.Nexus) {
		descriptor[12], descriptor[13] = 1, byte(s.Type)
	}
	binary.BigEndian.PutUint16(descriptor[18:], relativeTargetPort)
	transportID := descriptor[descriptorSize:]
	binary.BigEndian.PutUint32(descriptor[20:], uint32(len(transportID)))
	transportID[0] = iscsiPortFormat
	binary.BigEndian.PutUint16(transportID[2:], uint16(nameSize))
	copy(transportID[4:], portName)
	return append(data, descriptor...)
}
