package enrollment

import (
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/platform/pki"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple Grant TokenRequest TokenReply Holder Inventory RevokeRequest RotateRequest
//msgp:vartuple authorityRecord tokenRecord joinRequest renewRequest certificateReply rotation
//msgp:replace pki.Role with:uint8

// Phase is the progress of a rotation of the certificate authority.
type Phase uint8

// The phases of a rotation, in order. PhaseStable follows PhaseSigning.
const (
	// PhaseStable has one authority.
	PhaseStable Phase = iota
	// PhaseTrusting gives every holder the next authority, while the old one still signs.
	PhaseTrusting
	// PhaseSigning gives every holder a certificate of the next authority, while both are trusted.
	PhaseSigning
)

// Grant is what a token or a certificate permits.
type Grant struct {
	Role pki.Role
	// Name is empty in a token that lets the joining machine choose it.
	Name       string
	NodeID     uint64
	Prefix     string
	ReadOnly   bool
	RootSquash bool
	// ValiditySeconds is the lifetime of each certificate.
	ValiditySeconds int64
}

// TokenRequest describes a join token.
type TokenRequest struct {
	Grant           Grant
	UseCount        int
	LifetimeSeconds int64
}

// TokenReply carries a new join token.
type TokenReply struct{ Token string }

// Holder is the owner of one private key. Renewal keeps the key, so a holder has several certificates.
type Holder struct {
	// KeyID is a hash of the public key.
	KeyID string
	Grant Grant
	// Certificates lists the serials that revoking the holder revokes.
	Certificates []membership.Revocation
	// PhaseNumber is the last Inventory.PhaseNumber whose files the holder is known to have.
	PhaseNumber uint64
	IsRevoked   bool
}

// Inventory is the public state of the certificate authority.
type Inventory struct {
	// PhaseNumber increases with each Phase. It is 0 if the cluster has no authority.
	PhaseNumber uint64
	Phase       Phase
	Holders     []Holder
}

// RevokeRequest selects holders by name, or one certificate and its holder by serial.
type RevokeRequest struct{ Name, Serial string }

// RotateRequest starts the phase after that of PhaseNumber. It does nothing if that has happened.
type RotateRequest struct{ PhaseNumber uint64 }

type authorityRecord struct {
	PhaseNumber uint64
	Phase       Phase
	// Current and Next are results of pki.Authority.Encode. Next is empty in PhaseStable.
	Current, Next []byte
}

type tokenRecord struct {
	// ID is a hash of the token's secret.
	ID            string
	Grant         Grant
	RemainingUses int
	ExpiresAt     int64 // Unix seconds
	// Creator has the role, name and node id of the certificate that requested the token.
	Creator Grant
}

type joinRequest struct {
	// Secret is the token's secret in the RPC, and its hash in the command.
	Secret    string
	Name      string
	PublicKey []byte // PKIX
}

type renewRequest struct {
	// CertificateDER and AuthorityPEM are the holder's current files.
	CertificateDER []byte
	AuthorityPEM   []byte
	IsForced       bool
	// IsReadOnly means that the holder could not store a new certificate.
	IsReadOnly bool
}

type certificateReply struct {
	// AuthorityPEM is empty if nothing changes, and CertificatePEM is empty if the certificate stays.
	AuthorityPEM, CertificatePEM []byte
	// Addresses and Settings are set for a join, as in Enrollment.
	Addresses []string
	Settings  map[string]string
}

type rotation struct {
	PhaseNumber uint64
	Next        []byte
	Retired     membership.Revocation
}
