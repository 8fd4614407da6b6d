package disk

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/scsi"
)

// FuzzCommand checks that no accepted command reaches outside the disk or its data.
func FuzzCommand(f *testing.F) {
	for opcode, spec := range &commandSpecs {
		if spec.usageMap != "" {
			f.Add(append([]byte{byte(opcode)}, spec.usageMap...), []byte{})
			f.Add([]byte{byte(opcode), 8: 24}, []byte{3: 16, 511: 0})
		}
	}
	disk := Disk{Size: 1 << 30, MaxTransferLength: 1 << 20}
	f.Fuzz(func(t *testing.T, command, data []byte) {
		var cdb scsi.CDB
		copy(cdb[:], command)
		_, _ = disk.DescribeMissingLUN(&cdb)
		var request Request
		if _, err := GetRequiredAccess(&cdb); err != nil || disk.DecodeRequest(&request, &cdb, data) != nil {
			return
		}
		if request.Operation == OperationNone {
			_, _ = disk.Describe(&cdb)
		}
		for _, extent := range request.Ranges {
			if extent.Start > extent.End || extent.End > base.DeviceOffset(disk.Size) || uint64(len(request.Data)) > extent.Length() ||
				request.Operation == OperationRead && extent.Length() > disk.MaxTransferLength {
				t.Errorf("CDB %x was accepted with range %v and %d bytes of data", cdb, extent, len(request.Data))
			}
		}
	})
}

func TestUnsupportedFieldsAreRefused(t *testing.T) {
	_, nacaError := GetRequiredAccess(&scsi.CDB{byte(scsi.OpRead16), 15: 0x04})
	_, descriptorError := ReportSense(&scsi.CDB{byte(scsi.OpRequestSense), 0x01}, nil)
	_, selectError := new(Disk).Describe(&scsi.CDB{byte(scsi.OpReportLUNs), 2: 0x80})
	for field, err := range map[string]error{"NACA": nacaError, "DESC": descriptorError, "SELECT REPORT": selectError} {
		if scsi.GetSense(err) != scsi.SenseInvalidFieldInCDB {
			t.Errorf("%s: got %v, expected INVALID FIELD IN CDB", field, err)
		}
	}
}

func TestServiceActionIsMatchedInAllItsBits(t *testing.T) {
	data, err := reportOpcodes(&scsi.CDB{2: reportServiceAction, byte(scsi.OpPersistentReserveIn), 1, byte(scsi.ReadKeys)})
	if err != nil || data[1] != 1 {
		t.Errorf("service action 0100h: data %x, error %v; expected SUPPORT 001b", data, err)
	}
}

func TestMissingLUNHasNoVitalProductData(t *testing.T) {
	if _, err := new(Disk).DescribeMissingLUN(new(scsi.NewInquiryVPD(pageIdentification, 255))); scsi.GetSense(err) != scsi.SenseLUNNotSupported {
		t.Errorf("got %v, expected LOGICAL UNIT NOT SUPPORTED", err)
	}
}
