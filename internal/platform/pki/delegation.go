package pki

import (
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net/url"
)

// A gateway serves NFS hosts, which have no certificate. It connects for each of them with its own certificate,
// followed by one that describes the host. The handshake signs both with the node's key, so nothing else needs to vouch
// for the second. A node gains no right that way, because a host has fewer.

// Delegate returns credentials with which the node of c connects as host.
func (c *Credentials) Delegate(host Identity) (*Credentials, error) {
	key, err := GenerateKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{Subject: pkix.Name{CommonName: host.Name}, URIs: []*url.URL{host.encodeURI()}}
	description, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("describe host %q: %w", host.Name, err)
	}
	return &Credentials{directory: c.directory, current: c.getCurrent(), delegation: description}, nil
}

// parseDelegation returns the host that node acts for. It keeps the fields by which node can be revoked or removed.
func parseDelegation(node Identity, description *x509.Certificate) (Identity, error) {
	host, err := ParseIdentity(description)
	if err != nil {
		return Identity{}, err
	}
	if node.Role != RoleNode || host.Role != RoleHost {
		return Identity{},
			fmt.Errorf("role %s of certificate %q may not act for role %s", node.Role, node.Name, host.Role)
	}
	host.NodeID, host.Serial, host.Issuer = node.NodeID, node.Serial, node.Issuer
	return host, nil
}
