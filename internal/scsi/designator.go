package scsi

// DeviceIdentificationPage is the code of the VPD page that lists designators.
const DeviceIdentificationPage = 0x83

// Designator types that are binary and name a logical unit uniquely.
const (
	DesignatorEUI64 = 2
	DesignatorNAA   = 3
)

// Designator is one name of a logical unit.
type Designator struct {
	Type  byte
	Value []byte
}

// ListUnitDesignators returns the NAA and EUI-64 designators in a Device Identification
// page that name the logical unit, and not its port or target (RFC 8154 §2.3.1).
func ListUnitDesignators(page []byte) (designators []Designator) {
	const headerSize = 4 // Of the page and of each descriptor.
	for rest := page[min(headerSize, len(page)):]; len(rest) >= headerSize && len(rest) >= headerSize+int(rest[3]); {
		end := headerSize + int(rest[3])
		if associationAndType := rest[1] & 0x3f; associationAndType == DesignatorNAA || associationAndType == DesignatorEUI64 {
			designators = append(designators, Designator{associationAndType, rest[headerSize:end]})
		}
		rest = rest[end:]
	}
	return designators
}
