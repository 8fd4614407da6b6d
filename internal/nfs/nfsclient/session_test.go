package nfsclient

import (
	"log/slog"
	"net"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// A killed predecessor's EXCHANGE_ID can arrive late. The caller must start again, not give up.
func TestReplacedUnconfirmedClientIsAnExpiredSession(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	connection, err := Dial(t.Context(), Config{
		Servers: cluster.AdminConfig.NFSAddresses, TLS: cluster.NewHostTLSConfig("host"), Owner: "agent",
		Dial: new(net.Dialer).DialContext, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer connection.Close()
	replaced, replacement := &Session{connection: connection}, &Session{connection: connection}
	sequence, err := replaced.exchangeID(t.Context())
	require.NoError(t, err)
	_, err = replacement.exchangeID(t.Context())
	require.NoError(t, err)
	require.ErrorIs(t, replaced.create(t.Context(), sequence), ErrSessionExpired)
}
