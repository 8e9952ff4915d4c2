package rpc

import (
	"io"

	"github.com/tinylib/msgp/msgp"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// The method field of a hello has the sender's version.Cluster. Its payload is the oldest cluster version that the
// sender accepts (1 byte), the length of its release name (1 byte), and that name. A later version can append to it.

const (
	maxHelloBytes   = 4096
	maxReleaseBytes = 64
)

// Peer describes the build at the other end of a connection.
type Peer struct {
	Name, Release  string
	ClusterVersion int
}

type hello struct {
	kind          frameKind
	peer          Peer
	oldestVersion int
}

// getOldestVersion returns the oldest cluster version for a connection whose client has role. Hosts and tools can
// stay one version behind a finalized cluster.
func getOldestVersion(role pki.Role) int {
	if role == pki.RoleNode {
		return version.GetActive()
	}
	return version.Oldest
}

func writeHello(destination io.Writer, kind frameKind, clientRole pki.Role) error {
	release := version.Software[:min(len(version.Software), maxReleaseBytes)]
	payload := append(msgp.Raw{byte(getOldestVersion(clientRole)), byte(len(release))}, release...)
	header := frameHeader{kind: kind, method: version.Cluster}
	_, err := destination.Write(appendFrame(nil, header, &payload))
	return err
}

// readHello reads the peer's first frame. A client learns from it whether the server accepted its
// certificate, which the TLS 1.3 handshake does not report.
func readHello(source io.Reader, clientRole pki.Role) (received hello, _ error) {
	var encoded [headerBytes]byte
	_, err := io.ReadFull(source, encoded[:])
	if err != nil {
		return received, err
	}
	header := parseHeader(&encoded)
	payload := make([]byte, min(header.length, maxHelloBytes))
	_, err = io.ReadFull(source, payload)
	switch {
	case err != nil:
		return received, err
	case header.kind == kindError:
		return received, decodeError(payload)
	}
	received.peer.ClusterVersion, received.oldestVersion = int(header.method), int(header.method)
	if len(payload) >= 2 {
		received.oldestVersion = int(payload[0])
		received.peer.Release = string(payload[2:min(len(payload), 2+min(int(payload[1]), maxReleaseBytes))])
	}
	oldest := max(received.oldestVersion, getOldestVersion(clientRole))
	isHello := header.kind == kindHello || header.kind == kindStream
	if !isHello || min(received.peer.ClusterVersion, version.Cluster) < oldest {
		return received, status.Errorf(status.Unsupported,
			"cluster version %d cannot connect to cluster version %d: both ends need at least version %d",
			header.method, version.Cluster, oldest)
	}
	received.kind = header.kind
	return received, nil
}

// ListHosts returns the peer of each connection of a host.
func (s *Server) ListHosts() (hosts []Peer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for conn, peer := range s.conns {
		if conn.identity.Role == pki.RoleHost {
			peer.Name = conn.identity.Name
			hosts = append(hosts, peer)
		}
	}
	return hosts
}

// HasPeerBefore reports whether a server has accepted c from a build that knows only versions below clusterVersion.
func (c *Conn) HasPeerBefore(clusterVersion int) bool {
	return c.peerVersion != 0 && c.peerVersion < clusterVersion
}
