package iscsi

import (
	"crypto/md5"
	"encoding/binary"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// ISID is the initiator's part of a session id. With the initiator name it
// identifies the I_T nexus that a registration belongs to (§4.4.2).
type ISID [6]byte

// NewISID returns the ISID for key. Each key has its own, so commands queued
// under an old key can never run under a new one.
func NewISID(key base.Key) ISID {
	const randomType = 0x80 // §11.12.5
	isid := ISID{randomType, byte(key>>32) & 0x7f}
	if _, isLeader := key.LeaderTerm(); isLeader {
		isid[1] |= 0x80
	}
	binary.BigEndian.PutUint32(isid[2:], uint32(key))
	return isid
}

// ISID returns the ISID field of a login PDU, aliasing h.
func (h *Header) ISID() *ISID { return (*ISID)(h[8:]) }

// Stage is a phase of login (§11.12.3).
type Stage byte

// Login stages.
const (
	StageSecurity    Stage = 0
	StageOperational Stage = 1
	StageFullFeature Stage = 3
)

// EncodeStages returns the CSG and NSG bits of a login PDU's flags.
func EncodeStages(current, next Stage) byte { return byte(current<<2 | next) }

// Stages returns the CSG and NSG fields of a login PDU.
func (h *Header) Stages() (current, next Stage) { return Stage(h[1] >> 2 & 3), Stage(h[1] & 3) }

// MaxLoginDataLength is the data segment limit until login ends (§13.12).
const MaxLoginDataLength = 8192

// DefaultFirstBurstLength and DefaultMaxBurstLength apply unless they are negotiated (§13.13, §13.14).
const (
	DefaultFirstBurstLength = 64 << 10
	DefaultMaxBurstLength   = 256 << 10
)

// LoginStatus is the status class and detail of a Login Response (§11.13.5).
// Every value but LoginSuccess is an error.
type LoginStatus uint16

// Login statuses.
const (
	LoginSuccess              LoginStatus = 0x0000
	LoginMovedTemporarily     LoginStatus = 0x0101
	LoginMovedPermanently     LoginStatus = 0x0102
	LoginInitiatorError       LoginStatus = 0x0200
	LoginAuthenticationFailed LoginStatus = 0x0201
	LoginNotAuthorized        LoginStatus = 0x0202
	LoginTargetNotFound       LoginStatus = 0x0203
	LoginUnsupportedVersion   LoginStatus = 0x0205
	LoginMissingParameter     LoginStatus = 0x0207
	LoginUnsupportedSession   LoginStatus = 0x0209
	LoginSessionNotFound      LoginStatus = 0x020a
	LoginInvalidRequest       LoginStatus = 0x020b
	LoginServiceUnavailable   LoginStatus = 0x0301
	LoginOutOfResources       LoginStatus = 0x0302
)

var loginStatusNames = map[LoginStatus]string{
	LoginMovedTemporarily:     " (target moved temporarily)",
	LoginMovedPermanently:     " (target moved permanently)",
	LoginInitiatorError:       " (initiator error)",
	LoginAuthenticationFailed: " (authentication failed)",
	LoginNotAuthorized:        " (initiator not authorized)",
	LoginTargetNotFound:       " (target not found)",
	LoginUnsupportedVersion:   " (unsupported version)",
	LoginMissingParameter:     " (missing parameter)",
	LoginUnsupportedSession:   " (session type not supported)",
	LoginSessionNotFound:      " (session does not exist)",
	LoginInvalidRequest:       " (invalid request during login)",
	LoginServiceUnavailable:   " (service unavailable)",
	LoginOutOfResources:       " (out of resources)",
}

func (s LoginStatus) Error() string {
	return fmt.Sprintf("iSCSI login status %04Xh%s", uint16(s), loginStatusNames[s])
}

// LoginStatus returns the status of a Login Response.
func (h *Header) LoginStatus() LoginStatus { return LoginStatus(binary.BigEndian.Uint16(h[36:])) }

// SetLoginStatus stores the value that LoginStatus returns.
func (h *Header) SetLoginStatus(status LoginStatus) {
	binary.BigEndian.PutUint16(h[36:], uint16(status))
}

// TSIH returns the target's part of the session id in a login PDU; 0 asks for a new session.
func (h *Header) TSIH() uint16 { return binary.BigEndian.Uint16(h[14:]) }

// SetTSIH stores the value that TSIH returns.
func (h *Header) SetTSIH(tsih uint16) { binary.BigEndian.PutUint16(h[14:], tsih) }

// CHAPAlgorithmMD5 is the CHAP_A value that §12.1.3 makes mandatory.
const CHAPAlgorithmMD5 = "5"

// ComputeCHAPResponse returns the response to a challenge (RFC 1994 §4.1).
func ComputeCHAPResponse(identifier byte, secret string, challenge []byte) []byte {
	digest := md5.Sum(append(append([]byte{identifier}, secret...), challenge...))
	return digest[:]
}
