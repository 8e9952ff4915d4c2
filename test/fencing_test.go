package test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestPausedLockHolderIsFenced(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{})
	for _, name := range []string{"claim", "journal", "x", "x.lock"} {
		f.hosts[0].writeFile(name, "base")
	}
	holder := f.startProcess(0)
	claim := holder.openFile("claim", os.O_RDWR)
	require.NoError(t, errors.Join(claim.Lock(exclusiveFlock), claim.WriteAll([]byte("STALE"))))
	journal := holder.startWrite("journal", os.O_WRONLY, "STALE")
	created := holder.startWrite("created", os.O_WRONLY|os.O_CREATE, "STALE")
	sidecarHolder := f.startProcess(0)
	sidecar := sidecarHolder.openFile("x.lock", os.O_RDWR)
	require.NoError(t, sidecar.Lock(exclusiveFlock))
	sidecarHolder.writeFile("x.tmp", "outdated")

	f.cluster.Hosts[0].Pause()
	successor := f.hosts[1].openFile("claim", os.O_RDWR)
	require.NoError(t, errors.Join(successor.Lock(exclusiveFlock), successor.WriteAll([]byte("successor")), successor.Close()))
	f.hosts[1].runScript("flock x.lock sh -c 'printf successor > x'")
	f.waitForObject("claim", "successor")
	f.putObject("claim", "object")
	f.cluster.Hosts[0].Resume()

	for _, file := range []*fileagent.File{journal, created, claim} {
		require.ErrorIs(t, file.Sync(), syscall.EIO)
		require.ErrorIs(t, file.WriteAll([]byte("STALE")), syscall.EIO)
		require.ErrorIs(t, file.Close(), syscall.EIO)
	}
	// The host has a new lease without a remount, but the process that lost a lock stays fenced.
	f.waitUntil(func() error { return f.hosts[0].WriteFile("after", []byte("new lease")) })
	require.ErrorIs(t, sidecarHolder.Rename("x.tmp", "x"), syscall.EIO)
	require.ErrorIs(t, sidecarHolder.WriteFile("x", []byte("STALE")), syscall.EIO)
	require.ErrorIs(t, sidecarHolder.Unlink("x"), syscall.EIO)
	_ = sidecar.Close()
	f.waitUntil(func() error { return sidecarHolder.Unlink("x.tmp") })

	f.waitForTree(tree{"claim": "object", "journal": "base", "x": "successor", "x.lock": "base", "after": "new lease"})
	for key, bodies := range f.readAllVersions() {
		for _, body := range bodies {
			require.NotContains(t, body, "STALE", key)
		}
	}
}

// flock(1) takes the lock in one process, and its children do the writing.
func TestChildOfPausedLockHolderIsFenced(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{})
	signalPath := t.TempDir() + "/resumed"
	criticalSection := "printf outdated > $name.tmp; until [ -e " + signalPath + " ]; do sleep 0.1; done; mv $name.tmp $name"
	scripts := map[string]string{
		"command":    "export name=command; flock $name.lock sh -ec '" + criticalSection + "'",
		"descriptor": "name=descriptor; exec 9> $name.lock; flock 9; " + criticalSection,
	}
	results := map[string]chan error{}
	for name, script := range scripts {
		result := make(chan error, 1)
		results[name] = result
		go func() {
			_, err := f.hosts[0].tryScript(script)
			result <- err
		}()
		f.waitForObject(name+".tmp", "outdated")
	}
	f.cluster.Hosts[0].Pause()
	for name := range scripts {
		f.hosts[1].runScript("flock " + name + ".lock sh -c 'printf successor > " + name + "'")
	}
	f.cluster.Hosts[0].Resume()
	f.waitUntil(func() error { return f.hosts[0].WriteFile("after", []byte("new lease")) })
	require.NoError(t, os.WriteFile(signalPath, nil, 0o600))
	for name, result := range results {
		require.ErrorContains(t, <-result, "Input/output error", name)
		f.hosts[1].requireContent(name, "successor")
	}
}

func TestSharedLockOfKilledHostExpires(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{})
	for _, kind := range fileagent.LockKinds {
		f.hosts[0].writeFile(string(kind), "base")
		require.NoError(t, f.hosts[0].openFile(string(kind), os.O_RDONLY).Lock(fileagent.Lock{Kind: kind, IsShared: true}))
	}
	f.cluster.Hosts[0].Kill()
	for _, kind := range fileagent.LockKinds {
		require.NoError(t, f.hosts[1].openFile(string(kind), os.O_RDWR).Lock(fileagent.Lock{Kind: kind}))
	}
}

func TestTemporaryFileLosesToPutAfterItsHostWasFenced(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{})
	f.hosts[0].writeFile("scan.tmp", "file")
	f.hosts[0].writeFile("lock", "base")
	require.NoError(t, f.startProcess(0).openFile("lock", os.O_RDWR).Lock(exclusiveFlock))
	f.importObject("scan.pdf", "object")

	f.cluster.Hosts[0].Pause()
	require.NoError(t, f.hosts[1].openFile("lock", os.O_RDWR).Lock(exclusiveFlock)) // Granted once the lease has expired.
	f.cluster.Hosts[0].Resume()
	f.waitUntil(func() error { return f.hosts[0].Rename("scan.tmp", "scan.pdf") })
	f.waitForTree(tree{"lock": "base", "scan.pdf": "object", "scan.conflict.pdf": "file"})
}
