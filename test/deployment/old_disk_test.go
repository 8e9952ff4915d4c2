package deployment

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/ownership"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

// aloneTimeout is far longer than a gateway that believes itself alone needs to serve.
const aloneTimeout = "--timeout=10s"

func (m *machine) copyDirectory(source, target string) {
	require.NoError(m.t, os.RemoveAll(filepath.Join(m.directory, target)))
	output, err := exec.Command("cp", "-a", filepath.Join(m.directory, source),
		filepath.Join(m.directory, target)).CombinedOutput()
	require.NoError(m.t, err, "%s", output)
}

func TestFirstGatewayWithAnEarlyOrEmptyDiskWaitsForItsPeers(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(first, second *machine) (arguments []string){
		"data directory": func(first, _ *machine) []string {
			first.copyDirectory("data-backup", "data")
			return nil
		},
		"whole machine": func(first, second *machine) []string {
			first.copyDirectory("data-backup", "data")
			first.copyDirectory("tls-backup", "tls")
			return []string{"--join", second.address}
		},
		"empty disk of a sole founder": func(first, _ *machine) []string {
			require.NoError(first.t, os.RemoveAll(filepath.Join(first.directory, "data")))
			return []string{"--peers", "1=" + first.address, "--shards", "14"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, gateway := newSite(t)
			first := s.operator
			s.waitUntilHealthy()
			gateway.terminate(syscall.SIGTERM)
			first.copyDirectory("data", "data-backup")
			first.copyDirectory("tls", "tls-backup")
			gateway = first.startDaemon("gateway")
			s.waitUntilHealthy()
			second, secondGateway := s.addGateway()
			third, thirdGateway := s.addGateway()
			s.waitUntilHealthy()
			host := s.addHost("h0")
			for _, running := range []*daemon{gateway, secondGateway, thirdGateway} {
				running.terminate(syscall.SIGKILL)
			}

			first.startDaemon(append([]string{"gateway"}, restore(first, second)...)...)
			output, err := first.runCommand("", "token", "create", aloneTimeout)
			require.Error(t, err, "the gateway committed a command alone: %s", output)

			second.startDaemon("gateway")
			third.startDaemon("gateway")
			require.Len(t, s.waitUntilHealthy().Nodes, 3)
			require.NoError(t, os.WriteFile(filepath.Join(host.startMount(), "saved"), []byte("content"), 0o644))
		})
	}
}

func TestEmptyDiskRejoinsAfterTheFirstGatewayWasReplaced(t *testing.T) {
	s, _ := newSite(t)
	s.waitUntilHealthy()
	second, secondGateway := s.addGateway()
	s.addGateway()
	s.operator, _ = s.addGateway()
	s.waitUntilHealthy()
	s.operator.mustRun("", "node", "remove", "1")
	s.waitUntilHealthy()
	secondGateway.terminate(syscall.SIGKILL)
	require.NoError(t, os.RemoveAll(filepath.Join(second.directory, "data")))
	second.startDaemon("gateway")
	s.operator.mustRun("", "node", "wait", "--timeout", (2 * time.Minute).String())
}

func TestSnapshotOfASoleGatewayDoesNotServeBesideItsGrownCluster(t *testing.T) {
	s, gateway := newSite(t)
	first := s.operator
	s.waitUntilHealthy()
	gateway.terminate(syscall.SIGTERM)
	first.copyDirectory("data", "data-backup")
	first.copyDirectory("tls", "tls-backup")
	gateway = first.startDaemon("gateway")
	s.waitUntilHealthy()
	_, secondGateway := s.addGateway()
	s.waitUntilHealthy()
	s.waitUntil(func() bool { return strings.Contains(s.readOwnershipRecord(), "has_grown") })
	secondGateway.terminate(syscall.SIGKILL)
	gateway.terminate(syscall.SIGKILL)

	first.copyDirectory("data-backup", "data")
	first.copyDirectory("tls-backup", "tls")
	first.startDaemon("gateway")
	s.waitUntil(func() bool {
		output, _ := first.runCommand("", "status")
		return strings.Contains(output, "outage") && strings.Contains(output, "from before other gateways joined")
	})
}

// readOwnershipRecord returns "" if it cannot be read.
func (s *site) readOwnershipRecord() string {
	body, _ := s3client.New(&s.store.Info, "").GetObject(s.t.Context(), ownership.RecordKey, "")
	return string(body)
}
