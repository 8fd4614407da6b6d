package companiond_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/companiond"
	"github.com/fencefs/fencefs/internal/server/coordinator"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// idleHandler holds no key and ignores recalls.
type idleHandler struct{}

func (idleHandler) RecallLayout(nfsclient.Recall)                     {}
func (idleHandler) DescribeKey() (base.Key, []companion.FlushWitness) { return 0, nil }
func (idleHandler) RevokeKey(base.Key, error)                         {}

type host struct {
	*nfsclient.Session
	key base.Key
}

func dialHost(t *testing.T, cluster *testcluster.Cluster, name string) host {
	connection, err := nfsclient.Dial(t.Context(), nfsclient.Config{
		Servers: cluster.AdminConfig.NFSAddresses, TLS: cluster.NewHostTLSConfig(name), Dial: new(net.Dialer).DialContext,
		Owner: name, Handler: idleHandler{}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	session, err := connection.GetSession(t.Context())
	require.NoError(t, err)
	key, err := session.Companion.IssueKey(t.Context(), session.ClientID)
	require.NoError(t, err)
	return host{session, key}
}

func (h host) createFile(t *testing.T, name string, isShared bool) base.FileID {
	require.NoError(t, h.Companion.CreateImage(t.Context(), h.ClientID, name, 1<<20, isShared, [8]byte{1}))
	attributes, err := h.Lookup(t.Context(), metadata.RootID, name)
	require.NoError(t, err)
	return attributes.File
}

func (h host) attachImage(t *testing.T, image base.FileID, isIncoming bool) (base.AttachmentID, bool, error) {
	_, err := h.Open(t.Context(), image, "guest", false)
	require.NoError(t, err)
	result, err := h.Companion.OpenAttachment(t.Context(), h.ClientID, image, []byte("guest"), companion.Intent{IsGuest: true, IsIncoming: isIncoming})
	return base.AttachmentID(result.Attachment), result.Role == companion.ROLE_HOLDER, err
}

func (h host) takeImage(ctx context.Context, key base.Key, image base.FileID, attachment base.AttachmentID) error {
	reference := companion.AttachmentReference{Client: uint64(h.ClientID), Key: uint64(key), File: uint64(image), Attachment: uint64(attachment)}
	_, err := h.Companion.TakeAttachment(ctx, reference, companion.TAKE_FOR_WRITE)
	return err
}

func TestProgram(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{ServerCount: 1}), t.Context()

	t.Run("a replay runs only under the key that it names", func(t *testing.T) {
		writer := dialHost(t, cluster, "replaying")
		file := writer.createFile(t, "replayed", true)
		stateID, err := writer.Open(ctx, file, "owner", false)
		require.NoError(t, errors.Join(err, writer.Companion.RetireKey(ctx, writer.ClientID, writer.key)))
		nextKey, err := writer.Companion.IssueKey(ctx, writer.ClientID)
		require.NoError(t, err)
		for key, expected := range map[base.Key]error{writer.key: nfs.Error(nfsv4.NFS4ERR_EXPIRED), nextKey: nil} {
			options := nfsclient.MutationOptions{Key: key}
			_, err := writer.WriteDurably(ctx, file, stateID, slices.Repeat([]nfsclient.Write{{Data: []byte{1}}}, 100), options)
			require.ErrorIs(t, err, expected)
			require.ErrorIs(t, writer.WriteZeroes(ctx, file, stateID, base.FileRange{End: base.BlockSize}, options), expected)
		}
	})

	t.Run("a host cannot act as another", func(t *testing.T) {
		owner, other := dialHost(t, cluster, "owner"), dialHost(t, cluster, "other")
		require.ErrorIs(t, other.Companion.RetireKey(ctx, owner.ClientID, owner.key), companion.ERR_ACCESS)
		require.NoError(t, other.Companion.RetireKey(ctx, other.ClientID, owner.key))
		require.NoError(t, owner.Companion.ConfirmKey(ctx, owner.ClientID, owner.key))
		_, err := other.Companion.GetUnits(ctx, other.ClientID, owner.key, 1)
		require.ErrorIs(t, err, companion.ERR_KEY_REVOKED)
		require.ErrorIs(t, other.Companion.SendHeartbeat(ctx, 1<<40, 0, nil), companion.ERR_STALE_CLIENT)

		ownerLogins, ownerErr := owner.Companion.GetUnits(ctx, owner.ClientID, owner.key, 1)
		otherLogins, otherErr := other.Companion.GetUnits(ctx, other.ClientID, other.key, 1)
		if require.NoError(t, errors.Join(ownerErr, otherErr)); string(ownerLogins[0].ChapSecret) == string(otherLogins[0].ChapSecret) {
			t.Fatal("two hosts share a CHAP secret")
		}
	})

	t.Run("a retired key is replaced once", func(t *testing.T) {
		h := dialHost(t, cluster, "retiring")
		require.NoError(t, h.Companion.RetireKey(ctx, h.ClientID, h.key))
		require.ErrorIs(t, h.Companion.ConfirmKey(ctx, h.ClientID, h.key), companion.ERR_KEY_REVOKED)
		require.ErrorIs(t, h.Companion.SendHeartbeat(ctx, h.ClientID, h.key, nil), companion.ERR_KEY_REVOKED)
		first, firstErr := h.Companion.IssueKey(ctx, h.ClientID)
		require.NoError(t, h.Companion.RetireKey(ctx, h.ClientID, h.key)) // A late duplicate.
		second, secondErr := h.Companion.IssueKey(ctx, h.ClientID)
		if require.NoError(t, errors.Join(firstErr, secondErr)); first <= h.key || second != first {
			t.Fatalf("key %v was followed by %v and %v, expected one higher key twice", h.key, first, second)
		}
	})

	t.Run("an older attachment stays barred until it is detached", func(t *testing.T) {
		source, destination := dialHost(t, cluster, "source"), dialHost(t, cluster, "destination")
		image := source.createFile(t, "image", false)
		older, _, olderErr := source.attachImage(t, image, false)
		newer, _, newerErr := destination.attachImage(t, image, true)
		require.NoError(t, errors.Join(olderErr, newerErr, destination.takeImage(ctx, 0, image, newer)))
		if resumed, isWriter, err := destination.attachImage(t, image, true); resumed != newer || !isWriter || err != nil {
			t.Fatalf("resuming attachment %d gave %d, writer %t, error %v", newer, resumed, isWriter, err)
		}
		require.ErrorIs(t, source.takeImage(ctx, source.key, image, older), companion.ERR_BARRED)
		if resumed, isWriter, err := source.attachImage(t, image, false); resumed != older || isWriter || err != nil {
			t.Fatalf("resuming attachment %d gave %d, writer %t, error %v", older, resumed, isWriter, err)
		}
		require.ErrorIs(t, source.takeImage(ctx, source.key, image, older), companion.ERR_BARRED)
		require.ErrorIs(t, source.Companion.DetachImage(ctx, source.ClientID, image, []byte("guest")), companion.ERR_INVALID)
		open, err := source.Open(ctx, image, "guest", false)
		require.NoError(t, errors.Join(err, source.Close(ctx, image, open)))
		require.NoError(t, source.Companion.DetachImage(ctx, source.ClientID, image, []byte("guest")))
		newest, _, err := source.attachImage(t, image, true)
		require.NoError(t, errors.Join(err, source.takeImage(ctx, source.key, image, newest)))
	})

	t.Run("waiting calls are bounded", func(t *testing.T) {
		holder, waiter := dialHost(t, cluster, "holder"), dialHost(t, cluster, "waiter")
		image := holder.createFile(t, "contended", false)
		older, _, olderErr := holder.attachImage(t, image, false)
		newer, _, newerErr := waiter.attachImage(t, image, true)
		require.NoError(t, errors.Join(olderErr, newerErr, holder.takeImage(ctx, holder.key, image, older)))
		results := make(chan error, companion.MaxWaitingCalls+1)
		for range cap(results) {
			go func() { results <- waiter.takeImage(t.Context(), waiter.key, image, newer) }()
		}
		require.ErrorIs(t, <-results, companion.ERR_DELAY) // The holder ignores the recall, so the others wait.
		require.NoError(t, waiter.Companion.SendHeartbeat(ctx, waiter.ClientID, waiter.key, nil))
	})

	t.Run("bad requests get their status", func(t *testing.T) {
		h := dialHost(t, cluster, "mistaken")
		file := h.createFile(t, "shared", true)
		require.ErrorIs(t, h.Companion.CreateImage(ctx, h.ClientID, "shared", 1, false, [8]byte{2}), companion.ERR_EXISTS)
		require.ErrorIs(t, h.Companion.CreateImage(ctx, h.ClientID, "a/b", 1, false, [8]byte{3}), companion.ERR_INVALID)
		_, _, err := h.attachImage(t, file, false)
		require.ErrorIs(t, err, companion.ERR_NOT_IMAGE)
		require.ErrorIs(t, h.Companion.RegrantRange(ctx, h.ClientID, h.key, file, base.FileRange{End: 1}), companion.ERR_RANGE_LOST)
		require.ErrorIs(t, h.Companion.RegrantRange(ctx, h.ClientID, h.key, file, base.WholeFile()), companion.ERR_INVALID)
		require.ErrorIs(t, h.takeImage(ctx, h.key, 1<<40, 1), companion.ERR_NOT_FOUND)
		_, err = h.Companion.GetUnits(ctx, h.ClientID, h.key, 99)
		require.ErrorIs(t, err, companion.ERR_NOT_FOUND)
	})
}

type follower struct{}

func (follower) GetCoordinator() *coordinator.Coordinator { return nil }
func (follower) GetRaftStatus() replication.Status        { return replication.Status{} }
func (follower) GetHistory() base.History                 { return base.History{} }
func (follower) RecordForeignHost(string, base.HistoryID) {}

func FuzzProgram(f *testing.F) {
	for procedure := range uint32(13) {
		f.Add(procedure, make([]byte, 40))
		f.Add(procedure, []byte{0xff})
	}
	program := companiond.NewProgram(follower{}, "host")
	f.Fuzz(func(t *testing.T, procedure uint32, arguments []byte) {
		_, err := program.Handle(t.Context(), &oncrpc.Request{Procedure: procedure, Arguments: arguments})
		if err != nil && !errors.Is(err, oncrpc.ErrGarbageArguments) && !errors.Is(err, oncrpc.ErrProcedureUnavailable) {
			t.Fatalf("procedure %d failed with %v", procedure, err)
		}
	})
}
