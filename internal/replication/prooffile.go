package replication

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/bootid"
)

// A proof file is a proofRecord and its CRC-32. Version 1 ends before Proof.History, and has no checksum.
const proofFormatVersion = 2

// proofFile holds the latest Proof. It is never synced. In case the runtime
// directory is on a disk, a Proof from another boot is ignored.
type proofFile struct {
	file   *os.File
	header proofHeader
}

type proofHeader struct {
	Version uint32
	BootID  bootid.ID
}

type proofRecord struct {
	Header proofHeader
	Proof  Proof
}

func openProofFile(runtimeDirectory string) (*proofFile, error) {
	bootID, err := bootid.Read()
	if err != nil {
		return nil, err
	}
	header := proofHeader{Version: proofFormatVersion, BootID: bootID}
	if err := os.MkdirAll(runtimeDirectory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(runtimeDirectory, "raft-proof"), os.O_RDWR|os.O_CREATE, 0o600)
	return &proofFile{file, header}, err
}

// load returns nil if there is no usable Proof.
func (f *proofFile) load() *Proof {
	var record proofRecord
	recordSize := binary.Size(record)
	data := make([]byte, recordSize+crc32.Size)
	size, _ := f.file.ReadAt(data, 0)                     // A failure leaves size too small.
	_, _ = binary.Decode(data, binary.BigEndian, &record) // data is longer than record.
	isIntact := size == len(data) && binary.BigEndian.Uint32(data[recordSize:]) == crc32.ChecksumIEEE(data[:recordSize])
	if record.Header.Version == 1 {
		record.Header.Version, record.Proof.History = proofFormatVersion, base.NoHistoryID
		isIntact = size == recordSize-binary.Size(record.Proof.History)
	}
	if !isIntact || record.Header != f.header {
		return nil
	}
	return &record.Proof
}

// store makes one write within a page, which killing the process cannot tear.
func (f *proofFile) store(proof Proof) error {
	data, err := binary.Append(nil, binary.BigEndian, proofRecord{f.header, proof})
	if err == nil {
		_, err = f.file.WriteAt(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), 0)
	}
	return err
}
