package admin

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/pki/pkitest"
	"github.com/fencefs/fencefs/internal/require"
)

func startServer(t *testing.T, authority *pkitest.Authority, handler http.HandlerFunc) (address string) {
	server := httptest.NewUnstartedServer(handler)
	server.Listener = tls.NewListener(server.Listener, authority.IssueCredentials(pki.RoleServer, "server").NewServerConfig(pki.RoleAdmin))
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func newRefusingHandler(status int) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		http.Error(response, `{"error": "refused"}`, status)
	}
}

// testReadTimeout replaces readTimeout.
const testReadTimeout = 2 * time.Second

// waitForDisconnect is the handler of a server that was paused after it had accepted the request.
func waitForDisconnect(_ http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	<-request.Context().Done()
}

func newCallContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 10*testReadTimeout)
	t.Cleanup(cancel)
	return ctx
}

func TestStalledDownloadFails(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	address := startServer(t, authority, func(response http.ResponseWriter, request *http.Request) {
		fmt.Fprint(response, "first part")
		response.(http.Flusher).Flush()
		waitForDisconnect(response, request)
	})
	client, err := newClient(config.Admin{CredentialsFile: authority.IssueFile(pki.RoleAdmin, "admin"), AdminAddresses: []string{address}}, new(net.Dialer).DialContext, testReadTimeout)
	require.NoError(t, err)
	require.ErrorIs(t, client.DownloadBackup(newCallContext(t), io.Discard), os.ErrDeadlineExceeded)
}

func TestCallIsRepeatedOnlyWhenThatIsSafe(t *testing.T) {
	disconnectEarly := func(response http.ResponseWriter, _ *http.Request) {
		connection, _, _ := response.(http.Hijacker).Hijack()
		connection.Close()
	}
	disconnect := func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		panic(http.ErrAbortHandler)
	}
	recordKey := func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set(KeyRecordedHeader, "true")
		response.WriteHeader(http.StatusContinue)
		disconnect(response, request)
	}
	for name, test := range map[string]struct {
		firstServer   http.HandlerFunc
		repeat        RepeatRule
		expectedError string
	}{
		"NoLeader":                 {newRefusingHandler(http.StatusServiceUnavailable), Refused, ""},
		"Refusal":                  {newRefusingHandler(http.StatusConflict), Idempotent, "refused"},
		"Disconnect":               {disconnect, Refused, "outcome is unknown"},
		"DisconnectIdempotent":     {disconnect, Idempotent, ""},
		"DisconnectBeforeBody":     {disconnectEarly, Refused, ""},
		"KeyRecorded":              {recordKey, Keyed, ""},
		"KeyIgnored":               {disconnect, Keyed, "outcome is unknown"},
		"Paused":                   {waitForDisconnect, Refused, "outcome is unknown"},
		"PausedIdempotent":         {waitForDisconnect, Idempotent, ""},
		"LeadershipLost":           {newRefusingHandler(http.StatusGatewayTimeout), Refused, "outcome is unknown"},
		"LeadershipLostIdempotent": {newRefusingHandler(http.StatusGatewayTimeout), Idempotent, ""},
	} {
		t.Run(name, func(t *testing.T) {
			authority := pkitest.NewAuthority(t)
			var isRepeated atomic.Bool
			secondAddress := startServer(t, authority, func(response http.ResponseWriter, _ *http.Request) {
				isRepeated.Store(true)
				fmt.Fprint(response, "{}")
			})
			client, err := newClient(config.Admin{
				CredentialsFile: authority.IssueFile(pki.RoleAdmin, "admin"),
				AdminAddresses:  []string{startServer(t, authority, test.firstServer), secondAddress},
			}, new(net.Dialer).DialContext, testReadTimeout)
			require.NoError(t, err)
			_, err = Endpoint[Empty, Empty]{Operation{Path: "/v1/test", Repeat: test.repeat}}.Call(newCallContext(t), client, Empty{})
			expectSuccess := test.expectedError == ""
			if (err == nil) != expectSuccess || isRepeated.Load() != expectSuccess || !strings.Contains(fmt.Sprint(err), test.expectedError) {
				t.Errorf("Call returned %v, repeated: %v; expected error %q", err, isRepeated.Load(), test.expectedError)
			}
		})
	}
}
