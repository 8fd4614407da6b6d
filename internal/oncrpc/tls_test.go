package oncrpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/pki/pkitest"
	"github.com/fencefs/fencefs/internal/require"
)

// startIdentityServer returns a connection to a server that answers each call with the caller's certificate name.
func startIdentityServer(t *testing.T, authority *pkitest.Authority) net.Conn {
	config := authority.IssueCredentials(pki.RoleServer, "server0").NewServerConfig(pki.RoleHost)
	clientEnd, serverEnd := net.Pipe()
	go func() {
		transport, err := AcceptTLS(t.Context(), serverEnd, config)
		if err != nil {
			return
		}
		name := "cleartext"
		if secured, isTLS := transport.(*tls.Conn); isTLS {
			state := secured.ConnectionState()
			name = pki.GetPeerIdentity(&state).Name + " " + state.NegotiatedProtocol
		}
		NewConn(transport, newProgram(func(context.Context, *Request) ([]byte, error) { return []byte(name), nil }))
	}()
	return clientEnd
}

func TestServerDistinguishesTLSFromCleartext(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	config := authority.IssueCredentials(pki.RoleHost, "host0").NewClientConfig(pki.RoleServer, "")
	secured, err := StartTLS(t.Context(), startIdentityServer(t, authority), testProcedure.Program, testProcedure.Version, config)
	require.NoError(t, err)
	for expected, transport := range map[string]net.Conn{"host0 sunrpc": secured, "cleartext": startIdentityServer(t, authority)} {
		name, err := newTestConn(t, transport, echoArguments).Call(t.Context(), testProcedure, nil)
		if err != nil || string(name) != expected {
			t.Errorf("server saw %q, expected %q; error %v", name, expected, err)
		}
	}
}

func TestStartTLSNeverFallsBackToCleartext(t *testing.T) {
	clientEnd, serverEnd := net.Pipe()
	server := newTestConn(t, serverEnd, echoArguments)
	if _, err := StartTLS(t.Context(), clientEnd, testProcedure.Program, testProcedure.Version, &tls.Config{}); err == nil {
		t.Error("StartTLS succeeded with a server that has no TLS")
	}
	<-server.Done()
}

func TestAcceptTLSEndsWithItsContext(t *testing.T) {
	_, serverEnd := net.Pipe()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := AcceptTLS(ctx, serverEnd, &tls.Config{}); !errors.Is(err, context.Canceled) {
		t.Errorf("error = %v, expected context.Canceled", err)
	}
}
