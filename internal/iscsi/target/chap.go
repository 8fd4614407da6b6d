package target

import (
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/fencefs/fencefs/internal/iscsi"
)

const challengeSize = 16

// authenticator runs one-way CHAP (§12.1.3), or no authentication if secret is empty.
type authenticator struct {
	secret     string
	identifier byte
	challenge  []byte
	isVerified bool
}

func (a *authenticator) isComplete() bool { return a.secret == "" || a.isVerified }

// handleKey applies AuthMethod or a CHAP key, and adds the reply to answer.
func (a *authenticator) handleKey(key, value string, answer *iscsi.Text) error {
	isOffered := func(choice string) bool { return slices.Contains(strings.Split(value, ","), choice) }
	switch key {
	case "AuthMethod":
		method := "CHAP"
		if a.secret == "" {
			method = "None"
		}
		if !isOffered(method) {
			return fmt.Errorf("%w: AuthMethod %s is not offered", iscsi.LoginAuthenticationFailed, method)
		}
		answer.Add(key, method)
	case "CHAP_A":
		if !isOffered(iscsi.CHAPAlgorithmMD5) {
			return fmt.Errorf("%w: CHAP_A does not offer MD5", iscsi.LoginAuthenticationFailed)
		}
		random := make([]byte, 1+challengeSize)
		rand.Read(random)
		a.identifier, a.challenge = random[0], random[1:]
		answer.Add(key, iscsi.CHAPAlgorithmMD5)
		answer.Add("CHAP_I", strconv.Itoa(int(a.identifier)))
		answer.Add("CHAP_C", iscsi.FormatBinary(a.challenge))
	case "CHAP_N": // The initiator name selects the secret.
	case "CHAP_R":
		response, err := iscsi.ParseBinary(value)
		expected := iscsi.ComputeCHAPResponse(a.identifier, a.secret, a.challenge)
		if err != nil || a.challenge == nil || subtle.ConstantTimeCompare(response, expected) != 1 {
			return fmt.Errorf("%w: wrong CHAP_R", iscsi.LoginAuthenticationFailed)
		}
		a.isVerified = true
	default:
		return fmt.Errorf("%w: mutual CHAP is not supported", iscsi.LoginAuthenticationFailed)
	}
	return nil
}
