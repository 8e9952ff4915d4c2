// Package formats checks that this version opens the data directories of earlier ones.
package formats

import (
	"bytes"
	"context"
	"flag"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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
	for _, handle := range handles {
		require.NoError(t, handle.Close())
	}
	require.NoError(t, os.Rename(staging, path))
}

func checkTree(t *testing.T, path string) {
	copies, err := fs.Glob(os.DirFS(path), "raced.conflict-*")
	require.NoError(t, err)
	require.Len(t, copies, 1)
	for name, expected := range map[string][]byte{
		"small": smallContent, "link": smallContent, "large": largeContent, "raced": []byte("first"), copies[0]: []byte("second"),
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

// writeFixture archives a cluster that has one tree exported and checkpointed, and was killed with
// another only in its log.
func writeFixture(t *testing.T, archive string) {
	require.NoFileExists(t, archive)
	c := devclustertest.Start(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: []string{"--export-delay=5s"}})
	writeTree(t, filepath.Join(c.Hosts[0].MountPath, "exported"))
	runCommand(t, c.Config.Binary, "drain", "--cluster", c.InfoPath())
	drainTime := time.Now()
	for _, node := range []*devcluster.Process{c.Gateways[0], c.Stores[0]} {
		require.Eventually(t, func() bool {
			tables, _ := filepath.Glob(filepath.Join(node.DataDirectory, "raft", "state", "*.sst"))
			if len(tables) == 0 {
				return false
			}
			newest, err := os.Stat(tables[len(tables)-1])
			return err == nil && newest.ModTime().After(drainTime)
		}, waitTimeout, pollInterval)
	}
	writeTree(t, filepath.Join(c.Hosts[0].MountPath, "pending"))
	c.KillAll()
	runCommand(t, "tar", "-czf", archive, "--numeric-owner", "-C", c.Config.Directory, "data")
}

func TestEarlierDataDirectoriesOpen(t *testing.T) {
	if *fixtureName != "" {
		writeFixture(t, filepath.Join("testdata", *fixtureName+".tar.gz"))
	}
	archives, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			directory := t.TempDir()
			runCommand(t, "tar", "-xzf", archive, "--no-same-owner", "-C", directory)
			c := devclustertest.Start(t, devcluster.Config{Directory: directory, Gateways: 1, Stores: 1})
			require.Eventually(t, func() bool {
				topology, _ := os.ReadFile(filepath.Join(c.Gateways[0].DataDirectory, "topology"))
				return bytes.Contains(topology, []byte(c.Gateways[0].Address))
			}, waitTimeout, pollInterval, "the gateway has not registered its new address")
			host, err := c.AddHost(t.Context())
			require.NoError(t, err)
			checkTree(t, filepath.Join(host.MountPath, "exported"))
			checkTree(t, filepath.Join(host.MountPath, "pending"))
			writeTree(t, filepath.Join(host.MountPath, "new"))
			runCommand(t, c.Config.Binary, "drain", "--cluster", c.InfoPath())
			runCommand(t, c.Config.Binary, "fsck", "--content", "--cluster", c.InfoPath())
		})
	}
}
