package server

import (
	"testing"

	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/require"
)

func TestRestoreFileOfVersion1IsReadable(t *testing.T) {
	s := &server{node: &daemon.Node{}}
	s.node.DataDirectory = "testdata/version1"
	state, err := s.loadInitialState()
	require.NoError(t, err)
	if units, problems := state.ListUnits(), state.Check(); len(units) == 0 || len(problems) > 0 {
		t.Fatalf("got %d units and problems %v, expected a consistent state with units", len(units), problems)
	}
}
