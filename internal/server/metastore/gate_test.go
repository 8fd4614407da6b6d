package metastore_test

import (
	"context"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// countingLog commits every proposal at once.
type countingLog struct {
	store         *metastore.Store
	proposalCount int
}

func (*countingLog) Term() base.Term                 { return 1 }
func (*countingLog) Context() context.Context        { return context.Background() }
func (*countingLog) ReadIndex(context.Context) error { return nil }

func (l *countingLog) StartProposal(_ context.Context, command []byte) func() (any, error) {
	l.proposalCount++
	return func() (any, error) { return l.store.Apply(command)[0], nil }
}

func TestCommandOfLaterVersionIsNotProposed(t *testing.T) {
	t.Parallel()
	log := &countingLog{store: metastore.NewStore(metadata.NewVersion1State())}
	_, err := metastore.Propose(metastore.NewLeader(log.store, log), metadata.SetMarkWindow{Unit: 1})
	require.ErrorIs(t, err, metadata.ErrClusterVersion)
	if log.proposalCount != 0 {
		t.Errorf("%d commands reached the log, expected none", log.proposalCount)
	}
}
