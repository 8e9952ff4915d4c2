package pki

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyANodeCanActForAHost(t *testing.T) {
	authority, err := NewAuthority()
	require.NoError(t, err)
	issue := func(identity Identity) *Credentials {
		bundle, err := authority.IssueBundle(identity, time.Hour)
		require.NoError(t, err)
		credentials, err := NewCredentials(bundle)
		require.NoError(t, err)
		return credentials
	}
	node := issue(Identity{Role: RoleNode, Name: "gateway", NodeID: 7})
	connectAs := func(holder *Credentials, claimed Identity) (Identity, error) {
		delegated, err := holder.Delegate(claimed)
		require.NoError(t, err)
		clientEnd, serverEnd := net.Pipe()
		defer clientEnd.Close()
		go func() { _ = tls.Client(clientEnd, delegated.ClientConfig()).Handshake() }() // The server's result decides.
		server := tls.Server(serverEnd, node.ServerConfig())
		require.NoError(t, server.Handshake())
		return GetPeerIdentity(server.ConnectionState())
	}

	host := Identity{Role: RoleHost, Name: "nfs-10.0.0.1", Prefix: "a/", ReadOnly: true, RootSquash: true}
	seen, err := connectAs(node, host)
	require.NoError(t, err)
	host.NodeID, host.Serial, host.Issuer = 7, node.Identity().Serial, node.Identity().Issuer
	require.Equal(t, host, seen)

	_, err = connectAs(issue(host), Identity{Role: RoleHost, Name: "unlimited"})
	require.ErrorContains(t, err, "may not act for role host")
	_, err = connectAs(node, Identity{Role: RoleAdmin, Name: "admin"})
	require.ErrorContains(t, err, "may not act for role admin")
}
