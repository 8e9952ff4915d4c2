// Package devclustertest starts development clusters for tests. A package that uses it has:
//
//	func TestMain(m *testing.M) { devclustertest.Main(m) }
package devclustertest

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/replication"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/testbuild"
)

const failureLogLines = 40

var (
	rootDirectory string
	buildMutex    sync.Mutex
	binaryByFlags = map[string]string{}
)

// Main runs the tests, and then deletes the binaries that they built.
func Main(m *testing.M) {
	var err error
	if rootDirectory, err = os.MkdirTemp("", "duplexfs-test-"); err != nil {
		log.Fatal(err)
	}
	// Tests of permissions reach the mounts as other users.
	if err := os.Chmod(rootDirectory, 0o755); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(rootDirectory)
	m.Run()
}

// BuildBinary returns the path of a duplexfs executable. It builds once for each list of
// `go build` flags. DUPLEXFS_TEST_BINARY replaces the build without flags, to test another version.
func BuildBinary(t testing.TB, buildFlags ...string) string {
	t.Helper()
	require.NotEmpty(t, rootDirectory, "TestMain must call devclustertest.Main")
	if path := os.Getenv("DUPLEXFS_TEST_BINARY"); path != "" && len(buildFlags) == 0 {
		return path
	}
	buildMutex.Lock()
	defer buildMutex.Unlock()
	key := fmt.Sprintf("%q", buildFlags)
	if binaryByFlags[key] == "" {
		path := filepath.Join(rootDirectory, fmt.Sprint("build-", len(binaryByFlags)), "duplexfs")
		args := slices.Concat([]string{"build", "-buildvcs=false", "-o", path}, buildFlags,
			[]string{"duplexfs.dev/duplexfs/cmd/duplexfs"})
		output, err := exec.Command("go", args...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		binaryByFlags[key] = path
	}
	return binaryByFlags[key]
}

var buildNextVersion = sync.OnceValues(func() (string, error) {
	path := filepath.Join(rootDirectory, "duplexfs-next")
	return path, testbuild.BuildNextVersion(context.Background(), path)
})

// BuildNextVersion returns the path of the executable of testbuild.BuildNextVersion. It builds once.
func BuildNextVersion(t testing.TB) string {
	t.Helper()
	path, err := buildNextVersion()
	require.NoError(t, err)
	return path
}

// Start runs a cluster until the end of the test, and prints the end of each log if the test
// fails. config.Directory and config.Binary are optional.
func Start(t testing.TB, config devcluster.Config) *devcluster.Cluster {
	t.Helper()
	if config.Binary == "" {
		config.Binary = BuildBinary(t)
	}
	if config.Directory == "" {
		directory, err := os.MkdirTemp(rootDirectory, "cluster-")
		require.NoError(t, err)
		require.NoError(t, os.Chmod(directory, 0o755))
		t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
		config.Directory = directory
	}
	cluster, err := devcluster.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() {
		checkReplicaLogs(t, cluster)
		if t.Failed() {
			for _, process := range cluster.ListProcesses() {
				t.Logf("log of %s:\n%s", process.Name, process.ReadLogTail(failureLogLines))
			}
		}
		require.NoError(t, cluster.Stop())
	})
	cluster.WaitForBucketProbes(t.Context())
	return cluster
}

// checkReplicaLogs fails the test if its nodes have inherited replication.WriteCheckVariable, and one has diverged.
func checkReplicaLogs(t testing.TB, cluster *devcluster.Cluster) {
	if os.Getenv(replication.WriteCheckVariable) == "" {
		return
	}
	for _, process := range cluster.ListProcesses() {
		log, _ := os.ReadFile(process.LogPath) // A process that never started has no log.
		line := devcluster.FindStateMachineDefect(log)
		if line != "" {
			t.Errorf("%s logged: %s", process.Name, line)
		}
	}
}
