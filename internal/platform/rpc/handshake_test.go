package rpc

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

func TestPeerOfAnotherClusterVersionIsRefused(t *testing.T) {
	f := newFixture(t)
	for role, kind := range map[pki.Role]frameKind{
		pki.RoleHost: kindHello, pki.RoleAdmin: kindHello, pki.RoleNode: kindStream,
	} {
		for _, peerVersion := range []MethodID{1, version.Cluster + 1} {
			conn, err := tls.Dial("tcp", f.address, f.issueCredentials(role, "peer").ClientConfig())
			require.NoError(t, err)
			_, err = conn.Write(appendFrame(nil, frameHeader{kind: kind, method: peerVersion}, nil))
			require.NoError(t, err)
			_, err = readHello(conn, role)
			conn.Close()
			require.Equal(t, status.Unsupported, status.GetCode(err))
			require.ErrorContains(t, err, "cannot connect to cluster version")
		}
	}
}

func TestNextClusterVersionConnectsWhileItAcceptsThisOne(t *testing.T) {
	f := newFixture(t)
	for oldestVersion, expected := range map[byte]status.Code{
		version.Cluster: status.OK, version.Cluster + 1: status.Unsupported,
	} {
		conn, err := tls.Dial("tcp", f.address, f.issueCredentials(pki.RoleHost, "next").ClientConfig())
		require.NoError(t, err)
		defer conn.Close()
		payload := append(msgp.Raw{oldestVersion, 3}, "9.0, and a later field"...)
		_, err = conn.Write(appendFrame(nil, frameHeader{kind: kindHello, method: version.Cluster + 1}, &payload))
		require.NoError(t, err)
		_, err = readHello(conn, pki.RoleHost)
		require.Equal(t, expected, status.GetCode(err))
	}
	require.Equal(t, []Peer{{Name: "next", Release: "9.0", ClusterVersion: version.Cluster + 1}}, f.server.ListHosts())
}
