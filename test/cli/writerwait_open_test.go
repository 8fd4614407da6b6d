//go:build reproductions

package cli_test

import (
	"errors"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

// This test fails intermittently because of an open bug (docs/known-issues.md), so only .ci/nightly runs it.
// It must return to writerwait_test.go before the wait for the writers is on by default.
func TestRebootedReplicaWaitsForASilentWriterIfItsPeerIsEmpty(t *testing.T) {
	o, guest := startWriter(t, 2)
	require.NoError(t, errors.Join(o.Agents[0].Pause(), o.Servers[0].Pause()))
	o.eraseNodes(o.Units[0])
	o.rebootNodes(o.Units...)
	require.NoError(t, o.Servers[0].Resume())
	o.waitForStatusText(`hosts ["host0"]`)
	require.NoError(t, o.Agents[0].Resume())
	guest.WaitForProgress()
}
