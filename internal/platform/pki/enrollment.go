package pki

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"slices"
)

// enrollmentServerName selects the handshake in which the client has no certificate yet.
const enrollmentServerName = "enroll.duplexfs.internal"

// Fingerprint identifies an authority by the first half of the SHA-256 hash of its certificate.
type Fingerprint [16]byte

// GetFingerprint returns the Fingerprint of certificate.
func GetFingerprint(certificate *x509.Certificate) Fingerprint {
	hash := sha256.Sum256(certificate.Raw)
	return Fingerprint(hash[:])
}

// NewEnrollmentConfig returns a client configuration without a certificate. It accepts only a node
// whose certificate is signed by the authority with the given fingerprint.
func NewEnrollmentConfig(authority Fingerprint) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: enrollmentServerName,
		// The authority arrives in the handshake, so VerifyConnection replaces the built-in verification.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			for _, certificate := range state.PeerCertificates {
				if GetFingerprint(certificate) == authority {
					authorities := x509.NewCertPool()
					authorities.AddCert(certificate)
					return VerifyNode(state.PeerCertificates[0], authorities)
				}
			}
			return &tls.CertificateVerificationError{
				Err: errors.New("the token is for another cluster or for a retired certificate authority"),
			}
		},
	}
}

// newEnrollmentServerConfig presents the authorities after the node's certificate.
func (b *parsedBundle) newEnrollmentServerConfig() *tls.Config {
	chain := b.certificate
	chain.Certificate = slices.Clip(chain.Certificate)
	for block, rest := pem.Decode(b.source.AuthorityPEM); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			chain.Certificate = append(chain.Certificate, block.Bytes)
		}
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{chain}, SessionTicketsDisabled: true}
}
