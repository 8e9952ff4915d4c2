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
	"net/url"
	"os"
	"path/filepath"
	"time"
)

const (
	// DefaultValidity is the lifetime of the certificates that IssueDirectory writes.
	DefaultValidity = 365 * 24 * time.Hour

	authorityValidity = 10 * DefaultValidity
	// validityParameter of the identity URI has the validity of a certificate. One without it is backdated by
	// legacyClockSkew.
	validityParameter = "validity"
	legacyClockSkew   = 24 * time.Hour
	// nodeServerName is in every node certificate and in no other. Clients verify it instead of a
	// host name, so nodes can change address without a new certificate.
	nodeServerName = "node.duplexfs.internal"
)

// notBefore starts every certificate, so that none is refused because the signer's clock was ahead or the peer's is
// behind.
var notBefore = time.Unix(0, 0)

// Authority signs the certificates of one cluster.
type Authority struct {
	Certificate *x509.Certificate
	key         crypto.PrivateKey
}

// GenerateKey returns a new private key of the type that all duplexfs certificates use.
func GenerateKey() (crypto.Signer, error) {
	return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
}

// EncodeKey returns key as PKCS #8 PEM.
func EncodeKey(key crypto.PrivateKey) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode private key: %w", err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), nil
}

// EncodeCertificate returns certificate as PEM.
func EncodeCertificate(certificate *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})
}

// NewAuthority generates a self-signed certificate authority.
func NewAuthority() (*Authority, error) {
	key, err := GenerateKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "duplexfs cluster " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	authority := &Authority{Certificate: template, key: key}
	if authority.Certificate, err = authority.signTemplate(template, key.Public(), authorityValidity); err != nil {
		return nil, err
	}
	return authority, nil
}

// LoadAuthority reads the files that Authority.Save wrote to directory.
func LoadAuthority(directory string) (*Authority, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, AuthorityFile), filepath.Join(directory, AuthorityKeyFile))
	if err != nil {
		return nil, fmt.Errorf("load certificate authority from %s: %w", directory, err)
	}
	return &Authority{Certificate: pair.Leaf, key: pair.PrivateKey}, nil
}

// ParseAuthority is the inverse of Authority.Encode.
func ParseAuthority(encoded []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(encoded, encoded)
	if err != nil {
		return nil, fmt.Errorf("parse certificate authority: %w", err)
	}
	return &Authority{Certificate: pair.Leaf, key: pair.PrivateKey}, nil
}

// Encode returns the certificate and the private key as PEM.
func (a *Authority) Encode() ([]byte, error) {
	keyPEM, err := EncodeKey(a.key)
	return append(EncodeCertificate(a.Certificate), keyPEM...), err
}

// Save writes ca.key and ca.crt to directory.
func (a *Authority) Save(directory string) error {
	keyPEM, err := EncodeKey(a.key)
	if err != nil {
		return err
	}
	return writeFiles(directory, pemFile{AuthorityKeyFile, keyPEM}, pemFile{
		AuthorityFile, EncodeCertificate(a.Certificate),
	})
}

// SignKey returns a certificate that binds identity to publicKey.
func (a *Authority) SignKey(
	identity Identity, publicKey crypto.PublicKey, validity time.Duration,
) (*x509.Certificate, error) {
	if _, err := ParseRole(identity.Role.String()); err != nil {
		return nil, err
	}
	uri := identity.encodeURI()
	query := uri.Query()
	query.Set(validityParameter, validity.String())
	uri.RawQuery = query.Encode()
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: identity.Name},
		URIs:        []*url.URL{uri},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if identity.Role == RoleNode {
		template.DNSNames = []string{nodeServerName}
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	return a.signTemplate(template, publicKey, validity)
}

// IssueBundle generates a key and signs it.
func (a *Authority) IssueBundle(identity Identity, validity time.Duration) (Bundle, error) {
	key, err := GenerateKey()
	if err != nil {
		return Bundle{}, err
	}
	certificate, err := a.SignKey(identity, key.Public(), validity)
	if err != nil {
		return Bundle{}, err
	}
	keyPEM, err := EncodeKey(key)
	return Bundle{
		AuthorityPEM: EncodeCertificate(a.Certificate), CertificatePEM: EncodeCertificate(certificate), KeyPEM: keyPEM,
	}, err
}

// IssueDirectory writes a new TLS directory for identity, valid for DefaultValidity.
func (a *Authority) IssueDirectory(identity Identity, directory string) error {
	bundle, err := a.IssueBundle(identity, DefaultValidity)
	if err != nil {
		return err
	}
	return bundle.Save(directory)
}

func (a *Authority) signTemplate(
	template *x509.Certificate, publicKey crypto.PublicKey, validity time.Duration,
) (*x509.Certificate, error) {
	template.NotBefore, template.NotAfter = notBefore, time.Now().Add(validity)
	der, err := x509.CreateCertificate(rand.Reader, template, a.Certificate, publicKey, a.key)
	if err != nil {
		return nil, fmt.Errorf("sign certificate %q: %w", template.Subject.CommonName, err)
	}
	return x509.ParseCertificate(der)
}

// GetValidity returns the validity with which SignKey made certificate.
func GetValidity(certificate *x509.Certificate) time.Duration {
	for _, uri := range certificate.URIs {
		if validity, err := time.ParseDuration(uri.Query().Get(validityParameter)); err == nil {
			return validity
		}
	}
	return certificate.NotAfter.Sub(certificate.NotBefore) - legacyClockSkew
}

// CreateAuthority generates an authority and saves it in directory, which must not have one.
func CreateAuthority(directory string) (*Authority, error) {
	if _, err := os.Lstat(filepath.Join(directory, AuthorityFile)); err == nil {
		return nil, fmt.Errorf("%s already has a certificate authority", directory)
	}
	authority, err := NewAuthority()
	if err != nil {
		return nil, err
	}
	return authority, authority.Save(directory)
}
