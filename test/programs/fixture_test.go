package programs

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

const (
	timeout      = time.Minute
	pollInterval = 20 * time.Millisecond
)

func TestMain(m *testing.M) { devclustertest.Main(m) }

// scenario is a test that shares its cluster with others, in a directory of its own.
type scenario struct {
	*testing.T
	cluster *devcluster.Cluster
	// name is the directory's name, and directories holds its path on each of the three hosts.
	name        string
	directories []string
}

func runScenarios(t *testing.T, scenarios map[string]func(scenario)) {
	var mountArguments []string
	if strings.HasPrefix(t.Name(), "TestSharedOpens") {
		mountArguments = []string{"--shared-opens"}
	} else if strings.HasPrefix(t.Name(), "TestOldKernel/") {
		mountArguments = []string{"--emulate-old-kernel"}
	}
	cluster := devclustertest.Start(t, devcluster.Config{Hosts: 3, Stores: 1, MountArgs: mountArguments})
	hosts := cluster.Hosts
	for name, run := range scenarios {
		t.Run(name, func(t *testing.T) {
			s := scenario{T: t, cluster: cluster, name: name}
			for _, host := range hosts {
				s.directories = append(s.directories, filepath.Join(host.MountPath, name))
			}
			require.NoError(t, os.Mkdir(s.directories[0], 0o755))
			run(s)
		})
	}
}

func (s scenario) getPath(hostIndex int, name string) string {
	return filepath.Join(s.directories[hostIndex], name)
}

const scriptPrelude = `
umask 022
wait_until() { until "$@"; do sleep 0.05; done; }
expect_failure() { local output; if output=$("${@:2}" 2>&1); then return 1; fi; [[ $output == *"$1"* ]]; }
run_as() { setpriv --reuid "$1" --regid "$1" --groups 5000 "${@:2}"; }
`

// runScript runs bash in a local directory. $H0, $H1 and $H2 are the scenario's directories.
func (s scenario) runScript(script string, environment ...string) {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), timeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-euxo", "pipefail", "-c", scriptPrelude+script)
	command.Dir, command.WaitDelay = s.TempDir(), time.Minute
	command.Env = append(environment, "PATH="+os.Getenv("PATH"), "LC_ALL=C", "HOME="+command.Dir)
	for index, directory := range s.directories {
		command.Env = append(command.Env, fmt.Sprintf("H%d=%s", index, directory))
	}
	output, err := command.CombinedOutput()
	require.NoError(s, err, "%s", output)
}

func (s scenario) requireRoot() {
	if os.Geteuid() != 0 {
		s.Skip("the test switches users, which needs root")
	}
}

func (s scenario) openFile(path string, flags int) *os.File {
	s.Helper()
	file, err := os.OpenFile(path, flags, 0o644)
	require.NoError(s, err)
	s.Cleanup(func() { file.Close() })
	return file
}

func (s scenario) writeFile(path, content string) {
	s.Helper()
	require.NoError(s, os.WriteFile(path, []byte(content), 0o644))
}

func (s scenario) readFile(path string) string {
	s.Helper()
	content, err := os.ReadFile(path)
	require.NoError(s, err)
	return string(content)
}

func (s scenario) writeAt(file *os.File, content string, offset int64) {
	s.Helper()
	_, err := file.WriteAt([]byte(content), offset)
	require.NoError(s, err)
}

// readHandle reads as many bytes as fstat reports.
func (s scenario) readHandle(file *os.File) string {
	s.Helper()
	info, err := file.Stat()
	require.NoError(s, err)
	content := make([]byte, info.Size())
	_, err = file.ReadAt(content, 0)
	require.NoError(s, err)
	return string(content)
}

func (s scenario) listNames() (names []string) {
	s.Helper()
	entries, err := os.ReadDir(s.directories[2])
	require.NoError(s, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}
