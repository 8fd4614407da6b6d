package nfs

import (
	"crypto/rand"
	"crypto/sha256"

	"github.com/fencefs/fencefs/internal/bootid"
)

// MachineTag identifies one boot of one machine. It is the first half of a native
// client's co_verifier (RFC 8881 §2.4), so the servers replicate it with the client.
type MachineTag [4]byte

// machineTagFlag is set in a tag's first byte. Release 0.2.0 sends ASCII verifiers, which have no tag.
const machineTagFlag = 0x80

// NewClientVerifier returns the verifier of a new incarnation of a native client on this machine.
func NewClientVerifier() (verifier [8]byte, err error) {
	bootID, err := bootid.Read()
	hash := sha256.Sum256(bootID[:])
	_, _ = rand.Read(verifier[:]) // It never fails.
	copy(verifier[:len(MachineTag{})], hash[:])
	verifier[0] |= machineTagFlag
	return verifier, err
}

// GetMachineTag returns the tag in the verifier of a native client, if it has one.
func GetMachineTag(verifier [8]byte) (tag MachineTag, found bool) {
	return MachineTag(verifier[:]), verifier[0]&machineTagFlag != 0
}
