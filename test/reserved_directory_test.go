package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/keymap"
)

// A cluster that served a narrower prefix leaves such keys, which object clients could not read.
func TestRetainedCopiesOfAFormerClusterAreOnlyForRoot(t *testing.T) {
	skipUnlessRoot(t)
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir listed")
	for _, directory := range []string{"listed/", "new/"} {
		f.importObject(directory+keymap.RetainedPrefix+"hr/salaries", "secret")
	}
	const statDirectories = "stat -c %u:%a listed/.duplexfs new/.duplexfs | uniq"
	require.Equal(t, "0:700", f.hosts[0].runScript(statDirectories))
	f.runTool("drain")
	f.startSuccessorCluster()
	require.Equal(t, "0:700", f.hosts[0].runScript("ls -A listed >/dev/null; "+statDirectories))
}
