package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/atomicfile"
)

const (
	// DefaultLifetime is the validity period of a node's certificate.
	DefaultLifetime = 2 * 365 * 24 * time.Hour

	authorityLifetime = 10 * DefaultLifetime
	// maxClockSkew backdates certificates, so that a node with a slow clock accepts them.
	maxClockSkew = 24 * time.Hour
)

// Authority issues the certificates of one cluster. No daemon needs its key.
type Authority struct {
	certificate *x509.Certificate
	key         crypto.PrivateKey
	// trustedCertificates are the authorities that issued credentials trust, this one first.
	trustedCertificates [][]byte
}

// NewAuthority generates a self-signed authority.
func NewAuthority() (*Authority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := newTemplate(pkix.Name{CommonName: "fencefs authority " + rand.Text()}, authorityLifetime)
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, err
	}
	return &Authority{certificate, key, [][]byte{encoded}}, nil
}

// LoadAuthority reads a file written by Save.
func LoadAuthority(path string) (*Authority, error) {
	pair, err := loadKeyPair(path)
	if err != nil {
		return nil, err
	}
	if !pair.Leaf.IsCA {
		return nil, fmt.Errorf("%s belongs to %v; use the certificate authority's file", path, getIdentity(pair.Leaf))
	}
	return &Authority{pair.Leaf, pair.PrivateKey, pair.Certificate}, nil
}

// Save writes the authority's key and certificate to path.
func (a *Authority) Save(path string) error { return saveKeyPair(path, a.key, a.certificate.Raw) }

// TrustAuthority makes credentials issued from now on also accept the certificates of other.
func (a *Authority) TrustAuthority(other *Authority) {
	a.trustedCertificates = append(a.trustedCertificates, other.certificate.Raw)
}

// HasRevoked reports whether the file at path has a certificate that no authority that a trusts has signed.
func (a *Authority) HasRevoked(path string) bool {
	pair, err := loadKeyPair(path)
	return err == nil && !slices.ContainsFunc(a.trustedCertificates, func(encoded []byte) bool {
		trusted, err := x509.ParseCertificate(encoded)
		return err == nil && pair.Leaf.CheckSignatureFrom(trusted) == nil
	})
}

// IssueCredentials writes a credentials file for identity, with a new key, to path.
// addresses become subject alternative names. fencefs ignores them, but stock TLS
// clients authenticate a server by them (RFC 9289 §5.2.1).
func (a *Authority) IssueCredentials(path string, identity Identity, lifetime time.Duration, addresses ...string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := newTemplate(pkix.Name{CommonName: identity.Name, OrganizationalUnit: []string{string(identity.Role)}}, lifetime)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for _, address := range addresses {
		if ip := net.ParseIP(address); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, address)
		}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, a.certificate, key.Public(), a.key)
	if err != nil {
		return fmt.Errorf("issue certificate for %v: %w", identity, err)
	}
	return saveKeyPair(path, key, append([][]byte{certificate}, a.trustedCertificates...)...)
}

func newTemplate(subject pkix.Name, lifetime time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{Subject: subject, NotBefore: now.Add(-maxClockSkew), NotAfter: now.Add(lifetime), BasicConstraintsValid: true}
}

func saveKeyPair(path string, key crypto.PrivateKey, certificates ...[]byte) error {
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	data := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})
	for _, certificate := range certificates {
		data = append(data, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	}
	return atomicfile.Write(path, data, secretFileMode)
}

func loadKeyPair(path string) (*tls.Certificate, error) {
	data, err := readSecretFile(path)
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(data, data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; use a file written by 'fencefs init'", path, err)
	}
	return &pair, nil
}
