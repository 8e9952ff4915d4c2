package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestMigrationGuideRefusesAFileThatItsCopyWouldOpen(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	guide, err := os.ReadFile("../../docs/migration.md")
	require.NoError(t, err)
	source, target := t.TempDir(), filepath.Join(f.Cluster.Hosts[0].MountPath, f.Directory)
	paths := strings.NewReplacer("/nfs/claims", source, "/mnt/claims", target, "duplexfs", f.Cluster.Config.Binary)
	commands := regexp.MustCompile(`(?m)^(.*&&\n)?.*rsync -.*$`).FindAllString(string(guide), -1)
	require.Len(t, commands, 2, "the copy and its check")
	runScript := func(script string) (string, error) {
		output, err := exec.CommandContext(t.Context(), "bash", "-c", paths.Replace(script)).CombinedOutput()
		return string(output), err
	}

	output, err := runScript("cd /nfs/claims && umask 077 && echo secret >claim && setfacl -m user:1001:rw claim")
	require.NoError(t, err, output)
	for _, command := range commands {
		output, err = runScript(command)
		require.Error(t, err)
		require.Contains(t, output, "claim")
		require.NoFileExists(t, filepath.Join(target, "claim"))
	}

	output, err = runScript("setfacl -b /nfs/claims/claim")
	require.NoError(t, err, output)
	for _, command := range commands {
		output, err = runScript(command)
		require.NoError(t, err, output)
		require.Empty(t, output)
	}
	info, err := os.Stat(filepath.Join(target, "claim"))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
}
