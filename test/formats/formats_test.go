// Package formats checks that this version opens the data directories of earlier ones.
package formats

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

const (
	waitTimeout  = 3 * time.Minute
	pollInterval = 50 * time.Millisecond
)

var (
	fixtureName  = flag.String("write", "", "write testdata/NAME.tar.gz with this version")
	smallContent = []byte("inline content\n")
	largeContent = bytes.Repeat([]byte("chunk content\n"), 100_000)
)

func TestMain(m *testing.M) { devclustertest.Main(m) }

func runCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, name, arguments...).CombinedOutput()
	require.NoError(t, err, "%v: %s", arguments, output)
}

// writeTree creates one of each kind of record in a directory that it then renames to path.
func writeTree(t *testing.T, path string) {
	staging := path + ".staging"
	require.NoError(t, os.MkdirAll(filepath.Join(staging, "empty"), 0o755))
	small := filepath.Join(staging, "small")
	require.NoError(t, os.WriteFile(small, smallContent, 0o600))
	require.NoError(t, unix.Setxattr(small, "user.note", []byte("value"), 0))
	require.NoError(t, os.WriteFile(filepath.Join(staging, "large"), largeContent, 0o644))
	require.NoError(t, os.Symlink("small", filepath.Join(staging, "link")))

	raced := filepath.Join(staging, "raced")
	require.NoError(t, os.WriteFile(raced, []byte("base"), 0o644))
	var handles []*os.File
	for _, content := range []string{"first", "second"} {
		handle, err := os.OpenFile(raced, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = handle.WriteString(content)
		require.NoError(t, err)
		handles = append(handles, handle)
	}
	require.NoError(t, handles[0].Close())
	require.ErrorIs(t, handles[1].Close(), syscall.EIO, "the edit has lost to another file save")
	require.NoError(t, os.Rename(staging, path))
}

func checkTree(t *testing.T, path string) {
	copies, err := fs.Glob(os.DirFS(path), "raced.conflict-*")
	require.NoError(t, err)
	require.Len(t, copies, 1)
	for name, expected := range map[string][]byte{
		"small": smallContent, "link": smallContent, "large": largeContent, "raced": []byte("first"),
		copies[0]: []byte("second"),
	} {
		content, err := os.ReadFile(filepath.Join(path, name))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, content), "%s has other content", name)
	}
	info, err := os.Stat(filepath.Join(path, "small"))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
	value := make([]byte, 5)
	_, err = unix.Getxattr(filepath.Join(path, "small"), "user.note", value)
	require.NoError(t, err)
	require.Equal(t, "value", string(value))
	require.DirExists(t, filepath.Join(path, "empty"))
}

func waitForCheckpoint(t *testing.T, node *devcluster.Process, after time.Time) {
	require.Eventually(t, func() bool { return getCheckpointTime(node).After(after) }, waitTimeout, pollInterval)
}

func getCheckpointTime(node *devcluster.Process) time.Time {
	tables, _ := filepath.Glob(filepath.Join(node.DataDirectory, "raft", "state", "*.sst"))
	if len(tables) > 0 {
		if newest, err := os.Stat(tables[len(tables)-1]); err == nil {
			return newest.ModTime()
		}
	}
	return time.Time{}
}

// writeFixture archives a killed cluster with three trees. "exported" is in the bucket and in every
// checkpoint. "pending" is in the checkpoint of one gateway and the log of the others. "logged" is
// only in the logs.
func writeFixture(t *testing.T, archive string) {
	require.NoFileExists(t, archive)
	c := devclustertest.Start(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	writeTree(t, filepath.Join(c.Hosts[0].MountPath, "exported"))
	runCommand(t, c.Config.Binary, "drain", "--cluster", c.InfoPath())
	drainTime := time.Now()
	for _, node := range slices.Concat(c.Stores, c.Gateways) {
		waitForCheckpoint(t, node, drainTime)
	}
	require.NoError(t, c.StoreAdmin().SetFaults(t.Context(), control.Faults{Rules: []control.Rule{
		{Action: control.Throttle, Operations: []string{"PutObject"}, KeyPrefix: "pending"},
		{Action: control.Throttle, Operations: []string{"PutObject"}, KeyPrefix: "logged"},
	}}))
	writeTree(t, filepath.Join(c.Hosts[0].MountPath, "pending"))
	restartTime := time.Now()
	require.NoError(t, c.Gateways[2].Restart(t.Context())) // a start ends with a checkpoint
	waitForCheckpoint(t, c.Gateways[2], restartTime)
	writeTree(t, filepath.Join(c.Hosts[0].MountPath, "logged"))
	c.KillAll()
	require.True(t, getCheckpointTime(c.Gateways[0]).Before(restartTime), "the checkpoints of the gateways must differ")
	// The replicated topology has the addresses in state.json, so a quorum forms only on those.
	runCommand(t, "tar", "-czf", archive, "--numeric-owner", "-C", c.Config.Directory, "data", "state.json")
}

// lockAddresses waits until no other run of this test uses the addresses of the archives. The lock is an abstract
// socket name, because that has the scope of the addresses, whatever the user and TMPDIR.
func lockAddresses(t *testing.T) {
	for {
		listener, err := net.Listen("unix", "@duplexfs-formats")
		if !errors.Is(err, syscall.EADDRINUSE) {
			require.NoError(t, err)
			t.Cleanup(func() { listener.Close() })
			return
		}
		time.Sleep(pollInterval)
	}
}

func TestEarlierDataDirectoriesOpen(t *testing.T) {
	if *fixtureName != "" {
		writeFixture(t, filepath.Join("testdata", *fixtureName+".tar.gz"))
	}
	archives, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	lockAddresses(t)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Parallel()
			checkArchive(t, archive)
		})
	}
}

func openArchive(t *testing.T, archive string, config devcluster.Config) *devcluster.Cluster {
	runCommand(t, "tar", "-xzf", archive, "--no-same-owner", "-C", config.Directory)
	c := devclustertest.Start(t, config)
	require.NoError(t, c.StoreAdmin().SetFaults(t.Context(), control.Faults{}))
	require.Eventually(t, func() bool {
		topology, _ := os.ReadFile(filepath.Join(c.Gateways[0].DataDirectory, "topology"))
		return bytes.Contains(topology, []byte(c.Gateways[0].Address))
	}, waitTimeout, pollInterval, "the gateway has not registered its new address")
	return c
}

func checkArchive(t *testing.T, archive string) {
	config, trees := devcluster.Config{Directory: t.TempDir()}, []string{"exported", "pending", "logged"}
	if filepath.Base(archive) == "v1.tar.gz" { // has one gateway and no state.json
		config.Gateways, config.Stores, trees = 1, 1, trees[:2]
	}
	c := openArchive(t, archive, config)
	host, err := c.AddHost(t.Context())
	require.NoError(t, err)
	checkTrees := func() {
		for _, tree := range trees {
			checkTree(t, filepath.Join(host.MountPath, tree))
		}
	}
	checkTrees()
	writeTree(t, filepath.Join(host.MountPath, "new"))
	trees = append(trees, "new")
	// Each restart hands shards to replicas that took the state of their first leader.
	for _, gateway := range c.Gateways {
		runCommand(t, c.Config.Binary, "node", "wait", "--cluster", c.InfoPath())
		host.Stop()
		gateway.Stop()
		require.NoError(t, c.RestartAll(t.Context()))
		checkTrees()
	}
	runCommand(t, c.Config.Binary, "drain", "--cluster", c.InfoPath())
	runCommand(t, c.Config.Binary, "fsck", "--content", "--cluster", c.InfoPath())
}
