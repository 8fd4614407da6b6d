package pki_test

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/pki/pkitest"
	"github.com/fencefs/fencefs/internal/require"
)

// runWithoutDescriptors runs action while every open(2) of this process fails with EMFILE.
func runWithoutDescriptors(t *testing.T, action func()) {
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}))
	defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)) }()
	action()
}

func TestFailedReloadIsRetried(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	path := authority.IssueFile(pki.RoleHost, "host0")
	credentials, err := pki.LoadCredentials(path)
	require.NoError(t, err)
	oldExpiryTime := credentials.ExpiryTime()
	time.Sleep(time.Second) // The resolution of an expiry time.
	require.NoError(t, os.Rename(authority.IssueFile(pki.RoleHost, "host0"), path))

	runWithoutDescriptors(t, func() {
		if expiryTime := credentials.ExpiryTime(); !expiryTime.Equal(oldExpiryTime) {
			t.Errorf("the certificate expires at %v during the error, expected %v", expiryTime, oldExpiryTime)
		}
	})
	if expiryTime := credentials.ExpiryTime(); !expiryTime.After(oldExpiryTime) {
		t.Errorf("the certificate expires at %v after the error, expected a later time", expiryTime)
	}
}
