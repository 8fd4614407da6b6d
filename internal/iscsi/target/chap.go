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
	isSelected bool // AuthMethod is CHAP.
	identifier byte
	challenge  []byte
	isVerified bool
}

func (a *authenticator) isComplete() bool { return a.secret == "" || a.isVerified }

// handleStep applies the security keys of one request, and adds the replies to answer.
// Keys that are not those of the next step are the initiator's error, not a failed authentication (§9.2).
func (a *authenticator) handleStep(text iscsi.Text, answer *iscsi.Text) error {
	if offer := text.Get("AuthMethod"); offer != "" {
		method := "None"
		if a.isSelected = a.secret != ""; a.isSelected {
			method = "CHAP"
		}
		if !isOffered(offer, method) {
			return fmt.Errorf("%w: AuthMethod %s is not offered", iscsi.LoginAuthenticationFailed, method)
		}
		answer.Add("AuthMethod", method)
	}
	switch {
	case !slices.ContainsFunc(text, func(pair iscsi.Pair) bool { return strings.HasPrefix(pair.Key, "CHAP_") }):
		return nil
	case !a.isSelected || a.isVerified:
		return fmt.Errorf("%w: CHAP keys outside a CHAP exchange", errInvalidLogin)
	case a.challenge == nil:
		return a.issueChallenge(text, answer)
	default:
		return a.verifyResponse(text)
	}
}

func isOffered(offer, choice string) bool { return slices.Contains(strings.Split(offer, ","), choice) }

func (a *authenticator) issueChallenge(text iscsi.Text, answer *iscsi.Text) error {
	switch algorithms := text.Get("CHAP_A"); {
	case algorithms == "":
		return fmt.Errorf("%w: CHAP_A", errMissingKey)
	case !isOffered(algorithms, iscsi.CHAPAlgorithmMD5):
		return fmt.Errorf("%w: CHAP_A does not offer MD5", iscsi.LoginAuthenticationFailed)
	}
	random := make([]byte, 1+challengeSize)
	rand.Read(random)
	a.identifier, a.challenge = random[0], random[1:]
	answer.Add("CHAP_A", iscsi.CHAPAlgorithmMD5)
	answer.Add("CHAP_I", strconv.Itoa(int(a.identifier)))
	answer.Add("CHAP_C", iscsi.FormatBinary(a.challenge))
	return nil
}

// verifyResponse ignores the value of CHAP_N, because the initiator name selects the secret.
func (a *authenticator) verifyResponse(text iscsi.Text) error {
	response, err := iscsi.ParseBinary(text.Get("CHAP_R"))
	switch expected := iscsi.ComputeCHAPResponse(a.identifier, a.secret, a.challenge); {
	case text.Get("CHAP_R") == "":
		return fmt.Errorf("%w: CHAP_R", errMissingKey)
	case err != nil || subtle.ConstantTimeCompare(response, expected) != 1:
		return fmt.Errorf("%w: wrong CHAP_R", iscsi.LoginAuthenticationFailed)
	case text.Get("CHAP_I") != "" || text.Get("CHAP_C") != "":
		return fmt.Errorf("%w: mutual CHAP is not supported", iscsi.LoginAuthenticationFailed)
	}
	a.isVerified = true
	return nil
}
