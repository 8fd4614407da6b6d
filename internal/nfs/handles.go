package nfs

import (
	"encoding/binary"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
)

// A filehandle is a format version and a file id. File ids are never reused,
// so it needs no generation number.
const (
	filehandleVersion = 1
	filehandleSize    = 4 + 8
)

// EncodeFilehandle returns the persistent filehandle of file.
func EncodeFilehandle(file base.FileID) []byte {
	handle := binary.BigEndian.AppendUint32(make([]byte, 0, filehandleSize), filehandleVersion)
	return binary.BigEndian.AppendUint64(handle, uint64(file))
}

// DecodeFilehandle returns the file that handle names, or NFS4ERR_BADHANDLE.
func DecodeFilehandle(handle []byte) (base.FileID, error) {
	if len(handle) != filehandleSize || binary.BigEndian.Uint32(handle) != filehandleVersion {
		return 0, Error(nfsv4.NFS4ERR_BADHANDLE)
	}
	return base.FileID(binary.BigEndian.Uint64(handle[4:])), nil
}
