package san

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// idleHandler holds no key and ignores recalls.
type idleHandler struct{}

func (idleHandler) RecallLayout(nfsclient.Recall)                     {}
func (idleHandler) DescribeKey() (base.Key, []companion.FlushWitness) { return 0, nil }
func (idleHandler) RevokeKey(base.Key, error)                         {}

// testRemovedHostHasNoSecret uses a host that ignores its removal, and keeps all that the server has told it.
func testRemovedHostHasNoSecret(t *testing.T, machine lioMachine) {
	target, ctx := machine.newFileTarget("chap", 32), t.Context()
	target.chapSecret = "the-first-secret"
	cluster := startCluster(t, target, testcluster.Options{ServerCount: 1})
	connection, err := nfsclient.Dial(ctx, nfsclient.Config{
		Servers: cluster.AdminConfig.NFSAddresses, TLS: cluster.NewHostTLSConfig("removed"), Dial: new(net.Dialer).DialContext,
		Owner: "removed", Handler: idleHandler{}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer connection.Close()
	server, err := connection.GetSession(ctx)
	require.NoError(t, err)
	require.NoError(t, server.Companion.SetRetentionID(ctx, server.ClientID, 1))
	key, err := server.Companion.IssueKey(ctx, server.ClientID)
	require.NoError(t, err)
	logins, err := server.Companion.GetUnits(ctx, server.ClientID, key, 1)
	require.NoError(t, err)
	if len(logins[0].ChapSecret) > 0 {
		t.Error("the host received the unit's CHAP secret")
	}
	login := initiator.Config{
		InitiatorName: logins[0].InitiatorName, TargetName: logins[0].TargetName, Portals: logins[0].Portals,
		ISID: iscsi.NewISID(key), CHAP: initiator.CHAP{Name: logins[0].ChapName},
		Responder: func(ctx context.Context, identifier byte, challenge []byte) ([]byte, error) {
			return server.Companion.AnswerChallenge(ctx, server.ClientID, key, 1, identifier, challenge)
		},
	}
	session, err := initiator.Login(ctx, login)
	require.NoError(t, err)
	defer session.Close()

	cluster.RunCLI("host", "remove", "removed")
	testcluster.WaitUntil(t, "the removed host's session ends", func() bool { return session.Err() != nil })
	if _, err := initiator.Login(ctx, login); err == nil {
		t.Error("the removed host logged in again")
	}

	outdatedURL := target.getURL()
	target.chapSecret = "the-other-secret"
	require.NoError(t, errors.Join(target.stop(), target.start()))
	for _, arguments := range [][]string{{"recover"}, {"unit", "add", "san0", "--url", outdatedURL}} {
		testcluster.WaitUntil(t, arguments[0]+" names the secret as the cause", func() bool {
			return strings.Contains(fmt.Sprint(cluster.TryCLI(arguments...)), "CHAP user or secret")
		})
	}
	cluster.RunCLI("unit", "add", "san0", "--url", target.getURL())
	cluster.CreateImage("image", 4*config.MiB)
	openAndWrite(t, startHost(t, cluster, "remaining").Client, "image")
}
