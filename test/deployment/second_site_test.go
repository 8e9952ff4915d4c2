package deployment

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startWriter saves numbered files until a save fails. The result counts the confirmed saves.
func startWriter(t *testing.T, mount string) (savedCount *atomic.Int64, failed <-chan struct{}) {
	savedCount, done := new(atomic.Int64), make(chan struct{})
	go func() {
		defer close(done)
		for index := 0; t.Context().Err() == nil; index++ {
			command := exec.Command("dd", "conv=fsync", "status=none", "of="+filepath.Join(mount, fmt.Sprint("file-", index)))
			command.Stdin = strings.NewReader(string(getContent(index)))
			if command.Run() != nil {
				return
			}
			savedCount.Add(1)
			time.Sleep(20 * time.Millisecond) // paces the load
		}
	}()
	return savedCount, done
}

func TestSecondSiteTakesOverUnderLoadWithTheHostsCertificates(t *testing.T) {
	s, firstGateway := newSite(t)
	first, host, revoked := s.operator, s.addHost("host"), s.addHost("revoked")
	authority := filepath.Join(t.TempDir(), "ca")
	first.mustRun("", "certificate", "export-ca", authority)
	first.mustRun("", "certificate", "revoke", "revoked")
	oldMount := host.startMount("--timeout", "10s")
	savedCount, failed := startWriter(t, oldMount)
	s.waitUntil(func() bool { return savedCount.Load() > 20 })

	s.startFirstGateway("--authority", authority, "--site", "2")
	s.addGateway()
	second := s.operator
	second.mustRun("", "ownership", "transfer")
	require.EqualValues(t, 2002, s.waitUntilHealthy().Nodes[1].ID)
	<-failed
	s.waitUntil(func() bool {
		output, _ := first.runCommand("", "status", "--json")
		return strings.Contains(output, `"export_backlog":0`)
	})
	firstGateway.terminate(syscall.SIGTERM)

	_, err := host.runCommand("", "mount", "--takeover", oldMount, "--gateways", second.address)
	require.ErrorContains(t, err, `the site is "2", and "0" in the running mount`)
	_, err = revoked.runCommand("", "mount", revoked.createMountPoint(), "--gateways", second.address)
	require.ErrorContains(t, err, "is revoked")
	_, err = first.runCommand("", "node", "list", "--gateways", second.address)
	require.ErrorContains(t, err, "belongs to a site before site 2")

	// Each confirmed save has its name, or is the former owner's conflict copy.
	mount := host.startMount("--gateways", second.address)
	second.mustRun("", "sync", "/")
	for index := range int(savedCount.Load()) {
		paths, err := filepath.Glob(filepath.Join(mount, fmt.Sprintf("file-%d.conflict-*", index)))
		require.NoError(t, err)
		isFound := false
		for _, path := range append(paths, filepath.Join(mount, fmt.Sprint("file-", index))) {
			content, _ := os.ReadFile(path) // One of them can be absent.
			isFound = isFound || string(content) == string(getContent(index))
		}
		require.True(t, isFound, "file %d of %d is lost", index, savedCount.Load())
	}
	startLoad(t, mount)(mount)
}
