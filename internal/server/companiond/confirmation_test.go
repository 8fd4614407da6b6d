package companiond_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/companiond"
	"github.com/fencefs/fencefs/internal/server/coordinator"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/metastore/metastoretest"
)

// partitionedLog commits at once until hasNoQuorum is set. Its term never ends.
type partitionedLog struct {
	store       *metastore.Store
	hasNoQuorum bool
}

func (*partitionedLog) Term() base.Term          { return 1 }
func (*partitionedLog) Context() context.Context { return context.Background() }

func (l *partitionedLog) ReadIndex(context.Context) error {
	if l.hasNoQuorum {
		return replication.ErrNotLeader
	}
	return nil
}

func (l *partitionedLog) StartProposal(_ context.Context, command []byte) func() (any, error) {
	return func() (any, error) {
		if l.hasNoQuorum {
			return nil, replication.ErrLeadershipLost
		}
		return l.store.Apply(command)[0], nil
	}
}

type fixedLeader struct {
	follower
	leader *coordinator.Coordinator
}

func (l fixedLeader) GetCoordinator() *coordinator.Coordinator { return l.leader }

// Every procedure's arguments start with the client id, and its result with the status. Most have the key next.
func TestLeaderWithoutQuorumAnswersOnlyHeartbeats(t *testing.T) {
	t.Parallel()
	const heartbeatProcedure, confirmKeyProcedure, exchangeHistoryProcedure, procedureLimit = 2, 4, 40, 64
	log := &partitionedLog{store: metastore.NewStore(metadata.NewState())}
	config := coordinator.Config{Logger: slog.New(slog.DiscardHandler), Metrics: coordinator.NewMetrics(nil)}
	var witnesses metastoretest.Witnesses
	leader, err := coordinator.Begin(config, metastore.NewLeader(log.store, witnesses.Attach(log)), 0)
	require.NoError(t, err)
	identity, err := metastore.Propose(leader.Leader, metadata.ExchangeID{ClientIdentity: metadata.ClientIdentity{Host: "host"}})
	require.NoError(t, err)
	_, err = metastore.Propose(leader.Leader, metadata.CreateSession{Client: identity.ID, Host: "host", Sequence: 1, SlotCount: 1})
	require.NoError(t, err)
	client, err := leader.GetClient(identity.ID)
	require.NoError(t, err)

	program := companiond.NewProgram(fixedLeader{leader: leader}, "host")
	declaration := oncrpc.Request{Procedure: companion.DeclareVersionProcedure, Arguments: binary.BigEndian.AppendUint32(nil, uint32(base.NewestClusterVersion))}
	_, err = program.Handle(t.Context(), &oncrpc.Request{Procedure: heartbeatProcedure})
	require.ErrorIs(t, err, oncrpc.ErrProgramMismatch)
	_, err = program.Handle(t.Context(), &declaration)
	require.NoError(t, err)
	callProcedure := func(procedure uint32, key base.Key) (status companion.Status, isDecoded bool) {
		arguments := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(client.ID)), uint64(key))
		reply, err := program.Handle(t.Context(), &oncrpc.Request{Procedure: procedure, Arguments: append(arguments, make([]byte, 256)...)})
		if err != nil {
			return 0, false
		}
		var result companion.StatusResult
		_, err = result.ReadFrom(bytes.NewReader(reply))
		require.NoError(t, err)
		return result.Status, true
	}
	if status, isDecoded := callProcedure(confirmKeyProcedure, client.Key); !isDecoded || status != companion.OK {
		t.Fatalf("CONFIRM_KEY with a quorum returned status %d, decoded %t, expected OK", status, isDecoded)
	}

	const takeAttachmentProcedure = 21
	witnesses.StopRounds()
	if status, _ := callProcedure(takeAttachmentProcedure, client.Key); status != companion.ERR_DELAY {
		t.Errorf("TAKE_ATTACHMENT without witnesses returned status %d, expected ERR_DELAY", status)
	}

	log.hasNoQuorum = true
	for procedure := uint32(heartbeatProcedure); procedure < procedureLimit; procedure++ {
		if procedure == exchangeHistoryProcedure {
			continue // Like GET_LEADER, any server answers it, and its result has no status.
		}
		for _, key := range []base.Key{0, client.Key, client.Key + 1} {
			expected := companion.ERR_NOT_LEADER
			if procedure == heartbeatProcedure && key <= client.Key {
				expected = companion.OK
			}
			if status, isDecoded := callProcedure(procedure, key); isDecoded && status != expected {
				t.Errorf("procedure %d with key %v returned status %d, expected %d", procedure, key, status, expected)
			}
		}
	}
}
