package admin_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

func TestEveryCommandAcceptsPathsInsideAMount(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(filepath.Join(f.Hosts[0].MountPath, "linked"), link))
	for directory, prefix := range map[string]string{
		"absolute": f.Hosts[0].MountPath + "/absolute/", "relative": "./", "linked": link + "/",
	} {
		runCommand := func(arguments ...string) string {
			return f.RunScript(0, `cd "$1"; "${@:2}"`,
				slices.Concat([]string{directory, f.Config.Binary}, arguments, []string{"--cluster", f.InfoPath()})...)
		}
		conflictCopy := f.CreateConflict(directory + "/x").Path
		runCommand("sync", prefix)
		runCommand("import", prefix)
		require.Regexp(t, directory+`/x\nState: +synchronized`, runCommand("status", prefix+"x"))
		require.Contains(t, runCommand("fsck", prefix), "Files: 2.")
		require.Contains(t, runCommand("history", prefix+"x"), "h0")
		require.Contains(t, runCommand("restore", prefix+"x", "--at", "0s"), "Unchanged: 1.")
		require.Contains(t, runCommand("conflicts", "list", prefix), conflictCopy)
		require.Contains(t, runCommand("conflicts", "show", prefix+filepath.Base(conflictCopy)), conflictCopy)
		require.Contains(t,
			runCommand("conflicts", "resolve", prefix+filepath.Base(conflictCopy), "--keep", "current"), "Deleted")
		require.NotContains(t, runCommand("conflicts", "list", prefix), conflictCopy)
		finishHolder := f.HoldLock(0, directory+"/x", admintest.SaveLockedFile)
		require.Equal(t, "Fenced host h0.", runCommand("locks", "break", prefix+"x"))
		require.Error(t, finishHolder())
	}
}

func TestMistypedDirectoryAndHostCertificateAreErrors(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	t.Run("mistyped directory", func(t *testing.T) {
		_, err := f.RunCommand("conflicts", "list", "mistyped")
		require.ErrorContains(t, err, `"mistyped" exists on neither side`)
	})
	t.Run("host certificate", func(t *testing.T) {
		arguments := f.Hosts[0].Args
		_, err := f.RunProgram(f.Config.Binary, "status", "--gateways", f.Gateways[0].Address, "--tls-dir",
			arguments[slices.Index(arguments, "--tls-dir")+1])
		require.ErrorContains(t, err, "permission denied: this command needs an admin or gateway certificate")
	})
}
