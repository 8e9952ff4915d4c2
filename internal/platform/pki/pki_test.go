package pki

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var nodeIdentity = Identity{Role: RoleNode, Name: "gateway-1", NodeID: 1}

func newTestAuthority(t *testing.T) *Authority {
	authority, err := NewAuthority()
	require.NoError(t, err)
	return authority
}

func issueCredentials(t *testing.T, authority *Authority, identity Identity, validity time.Duration) *Credentials {
	bundle, err := authority.IssueBundle(identity, validity)
	require.NoError(t, err)
	credentials, err := NewCredentials(bundle)
	require.NoError(t, err)
	return credentials
}

// performHandshake returns the client's identity as the server sees it.
func performHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) (Identity, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientConn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientConn.Close()
	serverConn, err := listener.Accept()
	require.NoError(t, err)
	defer serverConn.Close()

	clientResult := make(chan error, 1)
	go func() { clientResult <- tls.Client(clientConn, clientConfig).Handshake() }()
	server := tls.Server(serverConn, serverConfig)
	if err := errors.Join(server.Handshake(), <-clientResult); err != nil {
		return Identity{}, err
	}
	return GetPeerIdentity(server.ConnectionState())
}

func TestHandshakeCarriesIdentity(t *testing.T) {
	authority := newTestAuthority(t)
	expected := Identity{Role: RoleHost, Name: "h0", Prefix: "claims/süd &x=1/", ReadOnly: true, RootSquash: true}
	client := issueCredentials(t, authority, expected, time.Hour)
	actual, err := performHandshake(t, issueCredentials(t, authority, nodeIdentity, time.Hour).ServerConfig(),
		client.ClientConfig())
	require.NoError(t, err)
	expected.Serial = client.Certificate().Leaf.SerialNumber.Text(16)
	expected.Issuer = client.Certificate().Leaf.Issuer.CommonName
	expected.IssueTime = client.Certificate().Leaf.NotAfter.Add(-time.Hour).Unix()
	require.Equal(t, expected, actual)
}

func TestHandshakeRefusesInvalidPeers(t *testing.T) {
	authority := newTestAuthority(t)
	node := issueCredentials(t, authority, nodeIdentity, time.Hour)
	foreign := issueCredentials(t, newTestAuthority(t), nodeIdentity, time.Hour)
	foreign.current.authorities = node.current.authorities
	anonymous := node.ClientConfig()
	anonymous.GetClientCertificate = nil
	for name, configs := range map[string][2]*tls.Config{
		"no client certificate": {node.ServerConfig(), anonymous},
		"foreign client":        {node.ServerConfig(), foreign.ClientConfig()},
		"foreign server":        {foreign.ServerConfig(), node.ClientConfig()},
		"expired client": {
			node.ServerConfig(), issueCredentials(t, authority, nodeIdentity, -time.Minute).ClientConfig(),
		},
		"host as server": {
			issueCredentials(t, authority, Identity{Role: RoleHost}, time.Hour).ServerConfig(), node.ClientConfig(),
		},
	} {
		_, err := performHandshake(t, configs[0], configs[1])
		require.Error(t, err, name)
	}
}

func TestCredentialsFollowRotation(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, newTestAuthority(t).IssueDirectory(nodeIdentity, directory))
	credentials, err := LoadCredentials(directory)
	require.NoError(t, err)
	serverConfig, clientConfig := credentials.ServerConfig(), credentials.ClientConfig()

	authorityDirectory := t.TempDir()
	require.NoError(t, newTestAuthority(t).Save(authorityDirectory))
	replacement, err := LoadAuthority(authorityDirectory)
	require.NoError(t, err)
	require.NoError(t, replacement.IssueDirectory(nodeIdentity, directory))
	peer := issueCredentials(t, replacement, nodeIdentity, time.Hour)
	_, err = performHandshake(t, serverConfig, peer.ClientConfig())
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(filepath.Join(directory, KeyFile), []byte("truncated"), 0o600))
	_, err = performHandshake(t, peer.ServerConfig(), clientConfig)
	require.NoError(t, err, "an invalid directory must leave the previous certificate in use")
	_, err = LoadCredentials(directory)
	require.ErrorContains(t, err, KeyFile)
}
