// Package pki is the cluster's certificate authority and mutual TLS.
//
// A certificate carries a node's name (CN) and role (OU). Peers are
// authenticated by those, never by network address, so a node can move without
// a new certificate and a host's certificate is useless in any other role.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// Role is what the holder of a certificate may do.
type Role string

// The roles of a cluster.
const (
	RoleServer Role = "server"
	RoleUnit   Role = "unit"
	RoleHost   Role = "host"
	RoleAdmin  Role = "admin"
)

// Identity is the subject of a certificate.
type Identity struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
}

// AdminIdentity is the subject of the administrator's certificate.
var AdminIdentity = Identity{base.AdminHost, RoleAdmin}

func (i Identity) String() string { return fmt.Sprintf("%s %q", i.Role, i.Name) }

// GetPeerIdentity returns the peer of a connection established with a
// configuration from Credentials, or the zero Identity if state has no peer.
func GetPeerIdentity(state *tls.ConnectionState) Identity {
	if state == nil || len(state.PeerCertificates) == 0 {
		return Identity{}
	}
	return getIdentity(state.PeerCertificates[0])
}

func getIdentity(certificate *x509.Certificate) Identity {
	identity := Identity{Name: certificate.Subject.CommonName}
	if roles := certificate.Subject.OrganizationalUnit; len(roles) == 1 {
		identity.Role = Role(roles[0])
	}
	return identity
}
