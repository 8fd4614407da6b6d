package replication

import (
	"encoding/binary"
	"io"
	"os"
	"path/filepath"

	"github.com/fencefs/fencefs/internal/bootid"
)

const proofFormatVersion = 1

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
	if binary.Read(f.file, binary.BigEndian, &record) != nil || record.Header != f.header {
		return nil
	}
	return &record.Proof
}

// store makes one write within a page, which killing the process cannot tear.
func (f *proofFile) store(proof Proof) error {
	return binary.Write(io.NewOffsetWriter(f.file, 0), binary.BigEndian, proofRecord{f.header, proof})
}
