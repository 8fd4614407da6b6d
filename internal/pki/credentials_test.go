package pki_test

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/pki/pkitest"
	"github.com/fencefs/fencefs/internal/require"
)

// runHandshake returns the connection as the server sees it, and the errors of both sides.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) (*tls.ConnectionState, error) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientConnection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientConnection.Close()
	serverConnection, err := listener.Accept()
	require.NoError(t, err)
	defer serverConnection.Close()

	clientError := make(chan error)
	go func() { clientError <- tls.Client(clientConnection, clientConfig).Handshake() }()
	server := tls.Server(serverConnection, serverConfig)
	err = errors.Join(server.Handshake(), <-clientError)
	return new(server.ConnectionState()), err
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected %q", err, expected)
	}
}

func TestPeersAreAuthenticatedByAuthorityRoleAndName(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	server := authority.IssueCredentials(pki.RoleServer, "server0")
	host := authority.IssueCredentials(pki.RoleHost, "host0")
	foreignServer := pkitest.NewAuthority(t).IssueCredentials(pki.RoleServer, "server0")
	trustingForeignClient := foreignServer.NewClientConfig(pki.RoleServer, "")
	trustingForeignClient.VerifyConnection = nil
	hostClient := host.NewClientConfig(pki.RoleServer, "")

	state, err := runHandshake(t, server.NewServerConfig(pki.RoleHost), host.NewClientConfig(pki.RoleServer, "server0"))
	if peer := pki.GetPeerIdentity(state); err != nil || peer != host.Identity() {
		t.Fatalf("peer is %v, error %v", peer, err)
	}
	for name, test := range map[string]struct {
		server, client *tls.Config
		expected       string
	}{
		"HostAsAdmin":         {server.NewServerConfig(pki.RoleAdmin), hostClient, "expected a role in [admin]"},
		"HostAsServer":        {host.NewServerConfig(pki.RoleHost), hostClient, "expected role server"},
		"OtherServerName":     {server.NewServerConfig(pki.RoleHost), host.NewClientConfig(pki.RoleServer, "server1"), `expected name "server1"`},
		"ForeignServer":       {foreignServer.NewServerConfig(pki.RoleHost), hostClient, "not valid in this cluster"},
		"ForeignClient":       {server.NewServerConfig(pki.RoleServer), trustingForeignClient, "not valid in this cluster"},
		"NoClientCertificate": {server.NewServerConfig(pki.RoleHost), &tls.Config{InsecureSkipVerify: true}, "provide a certificate"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := runHandshake(t, test.server, test.client)
			requireErrorText(t, err, test.expected)
		})
	}
}

func TestReplacingTheFileRotatesTheCertificate(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	serverConfig := authority.IssueCredentials(pki.RoleServer, "server0").NewServerConfig(pki.RoleHost)
	path := authority.IssueFile(pki.RoleHost, "host0")
	host, err := pki.LoadCredentials(path)
	require.NoError(t, err)
	clientConfig := host.NewClientConfig(pki.RoleServer, "")
	getPresentedSerial := func() string {
		state, err := runHandshake(t, serverConfig, clientConfig)
		require.NoError(t, err)
		return state.PeerCertificates[0].SerialNumber.String()
	}

	original := getPresentedSerial()
	require.NoError(t, os.WriteFile(path, []byte("-----BEGIN PRIV"), 0o600))
	if getPresentedSerial() != original {
		t.Error("a partly written file replaced the certificate")
	}
	require.NoError(t, os.Rename(authority.IssueFile(pki.RoleHost, "host1"), path))
	if getPresentedSerial() != original {
		t.Error("another node's file replaced the certificate")
	}
	require.NoError(t, os.Rename(authority.IssueFile(pki.RoleHost, "host0"), path))
	if getPresentedSerial() == original {
		t.Error("the new certificate is not in use")
	}
}

func TestLoadCredentialsRefusesUnsafeFiles(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "credentials.pem")
	require.NoError(t, authority.IssueCredentials(path, pki.Identity{Name: "host0", Role: pki.RoleHost}, -time.Hour))
	_, err = pki.LoadCredentials(path)
	requireErrorText(t, err, "expired")

	for _, mode := range []os.FileMode{0o604, 0o640, 0o620} {
		require.NoError(t, os.Chmod(path, mode))
		_, err = pki.LoadCredentials(path)
		requireErrorText(t, err, "chmod 600")
	}
}
