package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"sync"

	"golang.org/x/sys/unix"
)

// Credentials supplies TLS configurations. When loaded from a directory it reads the files at each
// handshake, so a rotated certificate or authority takes effect without a restart.
type Credentials struct {
	directory string // Empty for a fixed bundle.
	// delegation, if not nil, is the certificate that describes the host of Delegate.
	delegation []byte

	mutex   sync.Mutex
	current *parsedBundle
}

type parsedBundle struct {
	source      Bundle
	authorities *x509.CertPool
	certificate tls.Certificate
	identity    Identity
}

// LoadCredentials reads and validates the TLS directory.
func LoadCredentials(directory string) (*Credentials, error) {
	credentials := &Credentials{directory: directory}
	if err := credentials.reloadDirectory(); err != nil {
		return nil, err
	}
	return credentials, nil
}

// NewCredentials returns credentials that never change.
func NewCredentials(bundle Bundle) (*Credentials, error) {
	parsed, err := parseBundle(bundle)
	if err != nil {
		return nil, err
	}
	return &Credentials{current: parsed}, nil
}

// Identity returns the identity of the current certificate.
func (c *Credentials) Identity() Identity { return c.getCurrent().identity }

// Certificate returns the current certificate, with Leaf and PrivateKey set.
func (c *Credentials) Certificate() *tls.Certificate { return &c.getCurrent().certificate }

// AuthorityPEM returns the trusted authorities.
func (c *Credentials) AuthorityPEM() []byte { return c.getCurrent().source.AuthorityPEM }

// IsReadOnly reports whether the permissions or the file system of the TLS directory make Replace fail.
func (c *Credentials) IsReadOnly() bool {
	return c.directory != "" && unix.Faccessat(unix.AT_FDCWD, c.directory, unix.W_OK, unix.AT_EACCESS) != nil
}

// Replace validates and saves new authorities and a new certificate for the same key. An empty
// certificatePEM keeps the certificate.
func (c *Credentials) Replace(authorityPEM, certificatePEM []byte) error {
	if c.directory == "" {
		return errors.New("the credentials have no TLS directory")
	}
	bundle := c.getCurrent().source
	bundle.AuthorityPEM = authorityPEM
	if len(certificatePEM) > 0 {
		bundle.CertificatePEM = certificatePEM
	}
	if _, err := parseBundle(bundle); err != nil {
		return err
	}
	return bundle.Save(c.directory)
}

// ServerConfig requires a client certificate that a trusted authority signed, except from a client
// that uses NewEnrollmentConfig.
func (c *Credentials) ServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			current := c.getCurrent()
			if hello.ServerName == enrollmentServerName {
				return current.newEnrollmentServerConfig(), nil
			}
			return &tls.Config{
				MinVersion:                  tls.VersionTLS13,
				Certificates:                []tls.Certificate{current.certificate},
				ClientAuth:                  tls.RequireAndVerifyClientCert,
				ClientCAs:                   current.authorities,
				SessionTicketsDisabled:      true,
				DynamicRecordSizingDisabled: true,
			}, nil
		},
	}
}

// ClientConfig accepts only a server with a RoleNode certificate that a trusted authority signed.
func (c *Credentials) ClientConfig() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		ServerName:                  nodeServerName,
		DynamicRecordSizingDisabled: true,
		GetClientCertificate:        c.getClientCertificate,
		// RootCAs cannot be reloaded, so VerifyConnection replaces the built-in verification.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			return VerifyNode(state.PeerCertificates[0], c.getCurrent().authorities)
		},
	}
}

func (c *Credentials) getClientCertificate(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
	certificate := *c.Certificate()
	if c.delegation != nil {
		certificate.Certificate = [][]byte{certificate.Certificate[0], c.delegation}
	}
	return &certificate, nil
}

// VerifyNode checks that certificate is a valid RoleNode certificate signed by one of authorities.
func VerifyNode(certificate *x509.Certificate, authorities *x509.CertPool) error {
	if _, err := certificate.Verify(x509.VerifyOptions{DNSName: nodeServerName, Roots: authorities}); err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: []*x509.Certificate{certificate}, Err: err}
	}
	return nil
}

// GetPeerIdentity returns the identity of the other end of a completed handshake.
func GetPeerIdentity(state tls.ConnectionState) (Identity, error) {
	if len(state.PeerCertificates) == 0 && state.ServerName == enrollmentServerName {
		return Identity{Role: RoleAnonymous}, nil
	}
	if len(state.PeerCertificates) == 0 {
		return Identity{}, errors.New("the peer presented no certificate")
	}
	identity, err := ParseIdentity(state.PeerCertificates[0])
	if err == nil && len(state.PeerCertificates) > 1 && !state.PeerCertificates[1].IsCA {
		return parseDelegation(identity, state.PeerCertificates[1])
	}
	return identity, err
}

func (c *Credentials) getCurrent() *parsedBundle {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.directory != "" {
		if err := c.reloadDirectory(); err != nil {
			slog.Warn("TLS directory is invalid; using the previous certificate", "error", err)
		}
	}
	return c.current
}

func (c *Credentials) reloadDirectory() error {
	bundle, err := ReadBundle(c.directory)
	if err != nil || (c.current != nil && reflect.DeepEqual(bundle, c.current.source)) {
		return err
	}
	parsed, err := parseBundle(bundle)
	if err != nil {
		return fmt.Errorf("TLS directory %s: %w", c.directory, err)
	}
	c.current = parsed
	return nil
}

func parseBundle(bundle Bundle) (*parsedBundle, error) {
	parsed := &parsedBundle{source: bundle, authorities: x509.NewCertPool()}
	if !parsed.authorities.AppendCertsFromPEM(bundle.AuthorityPEM) {
		return nil, fmt.Errorf("%s contains no PEM certificate", AuthorityFile)
	}
	var err error
	if parsed.certificate, err = tls.X509KeyPair(bundle.CertificatePEM, bundle.KeyPEM); err != nil {
		return nil, fmt.Errorf("%s and %s: %w", CertificateFile, KeyFile, err)
	}
	if parsed.identity, err = ParseIdentity(parsed.certificate.Leaf); err != nil {
		return nil, err
	}
	return parsed, nil
}
