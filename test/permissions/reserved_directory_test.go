package permissions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// A cluster that served a narrower prefix leaves such keys, which object clients could not read.
func TestRetainedCopiesOfAFormerClusterAreOnlyForRoot(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir listed")
	for _, directory := range []string{"listed/", "new/"} {
		f.ImportObject(directory+keymap.RetainedPrefix+"hr/salaries", "secret")
	}
	const statDirectories = "stat -c %u:%a listed/.duplexfs new/.duplexfs | uniq"
	require.Equal(t, "0:700", f.Hosts[0].RunScript(statDirectories))
	f.RunTool("drain")
	f.StartSuccessorCluster()
	require.Equal(t, "0:700", f.Hosts[0].RunScript("ls -A listed >/dev/null; "+statDirectories))
}
