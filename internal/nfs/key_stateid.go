package nfs

import (
	"encoding/binary"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
)

// keyStateIDTag starts the "other" field of a stateid that names a key: see package companion. The server issues none with it.
const keyStateIDTag = 0x4b455900

// EncodeKeyStateID returns the "other" field that names key.
func EncodeKeyStateID(key base.Key) (other [nfsv4.NFS4_OTHER_SIZE]byte) {
	binary.BigEndian.PutUint32(other[:], keyStateIDTag)
	binary.BigEndian.PutUint64(other[4:], uint64(key))
	return other
}

// DecodeKeyStateID returns the key that other names, or 0.
func DecodeKeyStateID(other [nfsv4.NFS4_OTHER_SIZE]byte) base.Key {
	if binary.BigEndian.Uint32(other[:]) != keyStateIDTag {
		return 0
	}
	return base.Key(binary.BigEndian.Uint64(other[4:]))
}
