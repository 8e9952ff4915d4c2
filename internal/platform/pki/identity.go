// Package pki owns the cluster's certificate authority, the identity that each certificate
// carries, and the mutual TLS configurations built from a TLS directory.
package pki

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"strconv"
)

// Role is the class of RPCs that a certificate may call. Roles are bit flags, so a set of allowed
// roles is written RoleNode|RoleAdmin.
type Role uint8

// The roles that a certificate can have.
const (
	RoleNode Role = 1 << iota
	RoleHost
	RoleAdmin
	// RoleAnonymous is a peer without a certificate, which can only redeem a join token.
	RoleAnonymous
	// RoleViewer sees the status, the locks and the conflicts, but no content, and changes nothing.
	RoleViewer
)

var roleNames = map[Role]string{RoleNode: "node", RoleHost: "host", RoleAdmin: "admin", RoleViewer: "viewer"}

func (r Role) String() string {
	if name, ok := roleNames[r]; ok {
		return name
	}
	if r == RoleAnonymous {
		return "anonymous"
	}
	return fmt.Sprintf("role(%d)", uint8(r))
}

// ParseRole is the inverse of Role.String.
func ParseRole(name string) (Role, error) {
	for role, roleName := range roleNames {
		if roleName == name {
			return role, nil
		}
	}
	return 0, fmt.Errorf("unknown role %q: expected node, host, admin or viewer", name)
}

// Identity is what the certificate authority asserts about a peer.
type Identity struct {
	Role   Role
	Name   string
	NodeID uint64 // That of a RoleNode, or of the node that acts for a RoleHost.

	// Restrictions that the gateway enforces on RoleHost.
	Prefix     string
	ReadOnly   bool
	RootSquash bool

	// Serial is the certificate's serial number in hexadecimal. It is ignored when issuing.
	Serial string
	// Issuer is the common name of the authority. It is ignored when issuing.
	Issuer string
	// IssueTime is in Unix seconds. It is ignored when issuing.
	IssueTime int64
}

// identityScheme marks the URI subject alternative name that encodes an Identity.
const identityScheme = "duplexfs"

func (i Identity) encodeURI() *url.URL {
	query := url.Values{}
	if i.NodeID != 0 {
		query.Set("node_id", strconv.FormatUint(i.NodeID, 10))
	}
	if i.Prefix != "" {
		query.Set("prefix", i.Prefix)
	}
	if i.ReadOnly {
		query.Set("read_only", "1")
	}
	if i.RootSquash {
		query.Set("root_squash", "1")
	}
	return &url.URL{Scheme: identityScheme, Host: i.Role.String(), RawQuery: query.Encode()}
}

// ParseIdentity extracts the identity from a certificate that the caller has already verified.
func ParseIdentity(certificate *x509.Certificate) (Identity, error) {
	name := certificate.Subject.CommonName
	if len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != identityScheme {
		return Identity{}, fmt.Errorf("certificate %q has no %s: URI", name, identityScheme)
	}
	role, err := ParseRole(certificate.URIs[0].Host)
	if err != nil {
		return Identity{}, fmt.Errorf("certificate %q: %w", name, err)
	}
	query, err := url.ParseQuery(certificate.URIs[0].RawQuery)
	if err != nil {
		return Identity{}, fmt.Errorf("certificate %q: %w", name, err)
	}
	identity := Identity{
		Role:       role,
		Name:       name,
		Prefix:     query.Get("prefix"),
		ReadOnly:   query.Has("read_only"),
		RootSquash: query.Has("root_squash"),
		Serial:     certificate.SerialNumber.Text(16),
		Issuer:     certificate.Issuer.CommonName,
	}
	if !certificate.NotAfter.IsZero() { // A delegated identity has no certificate of its own.
		identity.IssueTime = certificate.NotAfter.Add(-GetValidity(certificate)).Unix()
	}
	if query.Has("node_id") {
		if identity.NodeID, err = strconv.ParseUint(query.Get("node_id"), 10, 64); err != nil {
			return Identity{}, fmt.Errorf("certificate %q: node_id: %w", name, err)
		}
	}
	return identity, nil
}
