// Package pkitest issues credentials for tests.
package pkitest

import (
	"path/filepath"
	"testing"

	"github.com/fencefs/fencefs/internal/pki"
)

// Authority is a certificate authority that lives as long as one test.
type Authority struct {
	t         testing.TB
	authority *pki.Authority
}

// NewAuthority generates an authority.
func NewAuthority(t testing.TB) *Authority {
	t.Helper()
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	return &Authority{t, authority}
}

// IssueFile returns the path of a new credentials file.
func (a *Authority) IssueFile(role pki.Role, name string) string {
	a.t.Helper()
	path := filepath.Join(a.t.TempDir(), "credentials.pem")
	if err := a.authority.IssueCredentials(path, pki.Identity{Name: name, Role: role}, pki.DefaultLifetime); err != nil {
		a.t.Fatal(err)
	}
	return path
}

// IssueCredentials returns new credentials.
func (a *Authority) IssueCredentials(role pki.Role, name string) *pki.Credentials {
	a.t.Helper()
	credentials, err := pki.LoadCredentials(a.IssueFile(role, name))
	if err != nil {
		a.t.Fatal(err)
	}
	return credentials
}
