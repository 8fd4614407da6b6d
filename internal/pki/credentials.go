package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Credentials is a node's key, its certificate and the authorities it trusts,
// read from one PEM file. Each handshake uses the file's current contents, so
// replacing the file rotates the certificate without a restart or a signal.
type Credentials struct {
	path     string
	identity Identity

	mutex   sync.Mutex
	current *bundle
	version fileVersion // Of current.
	// rejectedVersion has been reported. Loading it is still retried, because the cause may be transient.
	rejectedVersion fileVersion
}

// bundle is the immutable contents of a credentials file.
type bundle struct {
	certificate *tls.Certificate
	authorities *x509.CertPool
}

// fileVersion changes when a file is replaced or written, or its mode or owner changes.
type fileVersion struct {
	inode      uint64
	size       int64
	changeTime unix.Timespec
}

// LoadCredentials reads a file written by Authority.IssueCredentials.
func LoadCredentials(path string) (*Credentials, error) {
	loaded, err := loadBundle(path)
	if err != nil {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	return &Credentials{path: path, identity: getIdentity(loaded.certificate.Leaf), current: loaded}, nil
}

// ReadCertificate describes the certificate in path, even one that has expired.
func ReadCertificate(path string) (identity Identity, expiryTime time.Time, err error) {
	pair, err := loadKeyPair(path)
	if err != nil {
		return identity, expiryTime, err
	}
	return getIdentity(pair.Leaf), pair.Leaf.NotAfter, nil
}

func loadBundle(path string) (*bundle, error) {
	pair, err := loadKeyPair(path)
	if err != nil {
		return nil, err
	}
	loaded := &bundle{certificate: pair, authorities: x509.NewCertPool()}
	for _, encoded := range pair.Certificate[1:] {
		authority, err := x509.ParseCertificate(encoded)
		if err != nil {
			return nil, &os.PathError{Op: "parse", Path: path, Err: err}
		}
		loaded.authorities.AddCert(authority)
	}
	pair.Certificate = pair.Certificate[:1]
	if err := loaded.verifyCertificate(pair.Leaf); err != nil {
		return nil, fmt.Errorf("%s: %w; issue a new file with 'fencefs certificate rotate'", path, err)
	}
	return loaded, nil
}

func (b *bundle) verifyCertificate(certificate *x509.Certificate) error {
	_, err := certificate.Verify(x509.VerifyOptions{Roots: b.authorities})
	return err
}

// getBundle returns the newest valid contents of the file. A missing or
// invalid replacement leaves the previous contents in use.
func (c *Credentials) getBundle() *bundle {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var status unix.Stat_t
	if unix.Stat(c.path, &status) != nil {
		return c.current
	}
	if version := (fileVersion{status.Ino, status.Size, status.Ctim}); version != c.version {
		err := c.reloadBundle()
		if err == nil {
			c.version = version
		} else if version != c.rejectedVersion {
			c.rejectedVersion = version
			slog.Warn("keeping the previous credentials", "error", err)
		}
	}
	return c.current
}

func (c *Credentials) reloadBundle() error {
	loaded, err := loadBundle(c.path)
	if err != nil {
		return err
	}
	if identity := getIdentity(loaded.certificate.Leaf); identity != c.identity {
		return fmt.Errorf("%s now belongs to %v, expected %v", c.path, identity, c.identity)
	}
	c.current = loaded
	return nil
}

// Identity returns the subject of the certificate. Rotation never changes it.
func (c *Credentials) Identity() Identity { return c.identity }

// ExpiryTime returns the end of the current certificate's validity.
func (c *Credentials) ExpiryTime() time.Time { return c.getBundle().certificate.Leaf.NotAfter }

// NewServerConfig returns a listener configuration that accepts only peers with one of roles.
func (c *Credentials) NewServerConfig(roles ...Role) *tls.Config {
	return c.newConfig(func(peer Identity) error {
		if !slices.Contains(roles, peer.Role) {
			return fmt.Errorf("peer is %v, expected a role in %v", peer, roles)
		}
		return nil
	})
}

// NewClientConfig returns a dialer configuration that accepts only a peer with
// role and, unless it is empty, name.
func (c *Credentials) NewClientConfig(role Role, name string) *tls.Config {
	return c.newConfig(func(peer Identity) error {
		switch {
		case peer.Role != role:
			return fmt.Errorf("peer is %v, expected role %s", peer, role)
		case name != "" && peer.Name != name:
			return fmt.Errorf("peer is %v, expected name %q", peer, name)
		}
		return nil
	})
}

func (c *Credentials) newConfig(authorizePeer func(Identity) error) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return c.getBundle().certificate, nil
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return c.getBundle().certificate, nil
		},
		// The built-in verification matches host names against a fixed pool.
		// VerifyConnection replaces it in both directions.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := c.getBundle().verifyCertificate(state.PeerCertificates[0]); err != nil {
				return fmt.Errorf("peer certificate is not valid in this cluster: %w", err)
			}
			return authorizePeer(GetPeerIdentity(&state))
		},
	}
}
