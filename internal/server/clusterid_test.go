package server

import (
	"testing"

	"github.com/fencefs/fencefs/internal/daemon"
)

func TestClusterIDOfVersion1MatchesOnlyItsSecret(t *testing.T) {
	for secret, isAccepted := range map[string]bool{"secret": true, "other": false} {
		s := &server{node: &daemon.Node{}, secret: []byte(secret)}
		s.node.DataDirectory = "testdata/cluster-id"
		if err := s.claimDataDirectory(); (err == nil) != isAccepted {
			t.Errorf("with the secret %q, claimDataDirectory returned %v", secret, err)
		}
	}
}
