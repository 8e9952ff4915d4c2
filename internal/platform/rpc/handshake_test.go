package rpc

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

func TestPeerOfAnotherClusterVersionIsRefused(t *testing.T) {
	f := newFixture(t)
	for role, kind := range map[pki.Role]frameKind{pki.RoleHost: kindHello, pki.RoleAdmin: kindHello, pki.RoleNode: kindStream} {
		for _, peerVersion := range []MethodID{1, version.Cluster + 1} {
			conn, err := tls.Dial("tcp", f.address, f.issueCredentials(role, "peer").ClientConfig())
			require.NoError(t, err)
			_, err = conn.Write(appendFrame(nil, frameHeader{kind: kind, method: peerVersion}, nil))
			require.NoError(t, err)
			_, err = readHello(conn)
			conn.Close()
			require.Equal(t, status.Unsupported, status.GetCode(err))
			require.ErrorContains(t, err, "cannot connect to cluster version")
		}
	}
}
