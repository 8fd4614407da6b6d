package client

import (
	"fmt"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

// The two protocols report a host's limit with different statuses.
func TestReplayWaitsAtAHostLimitButNotAfterATakeover(t *testing.T) {
	for status, expected := range map[error]bool{
		nfs.Error(nfsv4.NFS4ERR_NOSPC): true, companion.ERR_NO_SPACE: true, companion.ERR_BARRED: false, companion.ERR_RANGE_LOST: false,
	} {
		if actual := mayReplaySucceedLater(fmt.Errorf("take image: %w", status)); actual != expected {
			t.Errorf("mayReplaySucceedLater(%v) = %t, expected %t", status, actual, expected)
		}
	}
}
