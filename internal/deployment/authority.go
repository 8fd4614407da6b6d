package deployment

import (
	"errors"
	"fmt"
	"os"

	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/pki"
)

// AuthorityStage is one step of replacing the certificate authority. The
// credentials of consecutive stages accept each other, so nodes can get theirs one at a time.
type AuthorityStage string

const (
	// StagePrepare trusts a new authority as well, and still signs with the old one.
	StagePrepare AuthorityStage = "prepare"
	// StageSwitch signs with the new authority, and still trusts the old one.
	StageSwitch AuthorityStage = "switch"
	// StageFinish trusts only the new authority, which revokes every older certificate.
	StageFinish AuthorityStage = "finish"
)

const (
	authorityFileName         = "authority.pem"
	nextAuthorityFileName     = "authority.next.pem"
	previousAuthorityFileName = "authority.previous.pem"
	// revokedAuthorityFileName exists from StageFinish until CompleteAuthorityStage.
	revokedAuthorityFileName = "authority.revoked.pem"
)

// EnterAuthorityStage changes what IssueCredentials signs with and trusts. Repeating a stage has no effect.
// The caller then issues all credentials, and calls CompleteAuthorityStage.
func (d Directory) EnterAuthorityStage(stage AuthorityStage) error {
	current, next, previous := d.joinPath(authorityFileName), d.joinPath(nextAuthorityFileName), d.joinPath(previousAuthorityFileName)
	revoked := d.joinPath(revokedAuthorityFileName)
	currentStage, nextStage := AuthorityStage(""), StagePrepare
	if isPresent(next) {
		currentStage, nextStage = StagePrepare, StageSwitch
	} else if isPresent(previous) {
		currentStage, nextStage = StageSwitch, StageFinish
	} else if isPresent(revoked) {
		currentStage = StageFinish
	}
	switch {
	case stage == currentStage && stage != "":
		return nil
	case stage != nextStage:
		return fmt.Errorf("stage %q is out of order; the next stage is %q", stage, nextStage)
	case stage == StagePrepare:
		return createAuthority(next)
	case stage == StageSwitch:
		if err := os.Link(current, previous); err != nil && !errors.Is(err, os.ErrExist) {
			return err
		}
		// Each step is durable before a certificate is issued under it.
		if err := atomicfile.SyncDirectory(string(d)); err != nil {
			return err
		}
		return errors.Join(os.Rename(next, current), atomicfile.SyncDirectory(string(d)))
	default:
		return errors.Join(os.Rename(previous, revoked), atomicfile.SyncDirectory(string(d)))
	}
}

// CompleteAuthorityStage ends the rotation after StageFinish, which is out of order from then on.
func (d Directory) CompleteAuthorityStage() error {
	return errors.Join(os.RemoveAll(d.joinPath(revokedAuthorityFileName)), atomicfile.SyncDirectory(string(d)))
}

func createAuthority(path string) error {
	authority, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	return authority.Save(path)
}

// loadAuthority returns the signing authority, which also trusts the other one of a rotation in progress.
func (d Directory) loadAuthority() (*pki.Authority, error) {
	authority, err := pki.LoadAuthority(d.joinPath(authorityFileName))
	if err != nil {
		return nil, err
	}
	for _, name := range []string{nextAuthorityFileName, previousAuthorityFileName} {
		if other, err := pki.LoadAuthority(d.joinPath(name)); err == nil {
			authority.TrustAuthority(other)
		} else if !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
	}
	return authority, nil
}
