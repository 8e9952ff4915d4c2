package deployment

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

func (s *site) listNodes() (overview shard.Overview) {
	require.NoError(s.t, json.Unmarshal([]byte(s.operator.mustRun("", "node", "list", "--json")), &overview))
	return overview
}

func writeSavedFile(t *testing.T, path string) {
	require.NoError(t, os.WriteFile(path, getContent(0), 0o644))
}

// crashSoleChunkHolder returns a site whose gateway 1 is down, has no replica, and has the only copy of what writeFile
// wrote to "saved".
func crashSoleChunkHolder(t *testing.T, writeFile func(t *testing.T, path string)) (s *site, founder *machine) {
	s, founderGateway := newSite(t)
	founder = s.operator
	rule := control.Rule{Action: control.Throttle, Operations: []string{"PutObject"}, KeyPrefix: "saved"}
	require.NoError(t, s.store.StoreAdmin().SetFaults(t.Context(), control.Faults{Rules: []control.Rule{rule}}))
	writeFile(t, filepath.Join(s.addHost("writer").startMount(), "saved"))

	// Without its chunk directory, gateway 1 hands over its replicas and no chunk, as in the first seconds of any drain.
	chunkDirectory := filepath.Join(founder.directory, "data", "chunks-v1")
	require.NoError(t, os.Rename(chunkDirectory, chunkDirectory+".hidden"))
	s.addGateway()
	s.operator, _ = s.addGateway()
	s.waitUntil(func() bool {
		_, _ = s.operator.runCommand("", "node", "drain", "1", "--timeout", "2s") // the drain continues after the timeout
		return s.listNodes().Nodes[0].ReplicaCount == 0
	})
	founderGateway.terminate(syscall.SIGKILL)
	require.NoError(t, os.Rename(chunkDirectory+".hidden", chunkDirectory))
	return s, founder
}

func TestRemovalWaitsForTheOnlyCopyOfAChunk(t *testing.T) {
	s, founder := crashSoleChunkHolder(t, writeSavedFile)
	for _, action := range []string{"drain", "remove"} {
		s.waitUntil(func() bool {
			_, err := s.operator.runCommand("", "node", action, "1", "--timeout", "5s")
			require.Error(t, err)
			return strings.Contains(err.Error(), "chunk copies to rebuild: 1")
		})
	}
	founder.startDaemon("gateway")
	s.operator.mustRun("", "node", "remove", "1")
	content, err := os.ReadFile(filepath.Join(s.addHost("reader").startMount(), "saved"))
	require.NoError(t, err)
	require.True(t, bytes.Equal(getContent(0), content))
}

func TestRemovalWaitsForTheOnlyCopyOfAnUnsavedChunk(t *testing.T) {
	var file *os.File
	expected := bytes.Repeat(getContent(0), 150)
	s, founder := crashSoleChunkHolder(t, func(t *testing.T, path string) {
		var err error
		file, err = os.Create(path)
		require.NoError(t, err)
		t.Cleanup(func() { _ = file.Close() })
		_, err = file.Write(expected)
		require.NoError(t, err)
	})
	// The timeout exceeds two maintenance passes, after which a gateway stops expecting an unreferenced chunk.
	s.waitUntil(func() bool {
		_, err := s.operator.runCommand("", "node", "remove", "1", "--timeout", "15s")
		require.Error(t, err)
		return strings.Contains(err.Error(), "chunk copies to rebuild")
	})
	founder.startDaemon("gateway")
	s.operator.mustRun("", "node", "remove", "1")
	require.NoError(t, file.Close())
	content, err := os.ReadFile(filepath.Join(s.addHost("reader").startMount(), "saved"))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, content))
}

func TestOperatorCanAcceptTheLossOfAChunk(t *testing.T) {
	s, _ := crashSoleChunkHolder(t, writeSavedFile)
	s.operator.mustRun("", "node", "remove", "1", "--accept-data-loss")
	require.Len(t, s.listNodes().Nodes, 2)
	report, err := s.operator.newCommand(t.Context(), "fsck").Output()
	require.Error(t, err)
	require.Contains(t, string(report), "saved")
}

func TestUndrainedGatewayThatIsDownIsAProblem(t *testing.T) {
	s, _ := newSite(t)
	s.addGateway()
	third, thirdGateway := s.addGateway()
	s.operator.mustRun("", "node", "drain", "3")
	thirdGateway.terminate(syscall.SIGKILL)
	time.Sleep(6 * time.Second) // No command shows when the controller has marked a gateway as down, which takes 3 s.
	s.operator.mustRun("", "node", "undrain", "3")

	overview := s.listNodes()
	require.Contains(t, overview.Problems, "gateway 3 does not answer")
	require.Equal(t, 2, overview.ReplicaCount)
	require.Equal(t, overview.ShardCount, overview.UnhealthyCount)
	third.startDaemon("gateway")
	require.Equal(t, 3, s.waitUntilHealthy().ReplicaCount)
}

func TestGatewayIsHealthyAfterItsPeersWereReplacedInItsAbsence(t *testing.T) {
	s, founderGateway := newSite(t, "--replicas", "3")
	s.addGateway()
	third, thirdGateway := s.addGateway()
	s.waitUntilHealthy()
	thirdGateway.terminate(syscall.SIGTERM)
	for range 3 {
		s.operator, _ = s.addGateway()
	}
	s.operator.mustRun("", "node", "drain", "3")
	s.operator.mustRun("", "node", "remove", "1")
	s.operator.mustRun("", "node", "remove", "2")
	<-founderGateway.exited

	third.startDaemon("gateway")
	s.waitUntil(func() bool { return s.listNodes().Nodes[0].State == "drained" })
	s.operator.mustRun("", "node", "wait", "--timeout", "60s")
}

func TestWaitIncludesAGatewayThatHasJoinedAndIsStillStarting(t *testing.T) {
	s, _ := newSite(t)
	s.waitUntilHealthy()
	second := s.newMachine()
	second.mustRun(s.operator.mustRun("", "token", "create", "--role", "node"), "join", s.operator.address, "--dir",
		second.directory, "--advertise", second.address)
	_, err := s.operator.runCommand("", "node", "wait", "--timeout", "3s")
	require.Error(t, err)
	second.startDaemon("gateway")
	s.waitUntil(func() bool { return s.waitUntilHealthy().ReplicaCount == 2 })
}
