package sync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestPrunedWorkingDirectoryObeysItsNewAncestors(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	const createSecret = "; mkdir -p job/stage/input; printf text > job/stage/input/secret"
	for name, variant := range map[string]struct{ replacement, command, expected string }{
		"public":    {"mkdir -m 755 job" + createSecret, "cat secret", "text"},
		"private":   {"mkdir -m 700 job" + createSecret, "cat secret", "No such file"},
		"listing":   {"mkdir -m 700 job" + createSecret, `sh -c 'echo *'`, "*"},
		"chmod":     {"mkdir job; ls job; chmod 700 job" + createSecret, "cat secret", "No such file"},
		"create":    {"mkdir -m 700 job", "touch intruder", "No such file"},
		"read-only": {"mkdir -m 755 job job/stage", "touch intruder", "Permission denied"},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.Hosts[0].RunScript("chmod 777 .")
			f.ImportObject("job/stage/input/scan", "body")
			runLine := startShell(f.Hosts[0], "job/stage/input")
			f.PruneDirectory("job", "stage/input/scan")
			f.Hosts[0].RunScript("umask 022; " + variant.replacement)
			require.Contains(t, runLine("setpriv --reuid 1002 --regid 1002 --clear-groups "+variant.command), variant.expected)
		})
	}
}

func TestPrunedWorkingDirectoryFollowsAncestorsWithInheritedPermissions(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("chmod 755 .")
	f.ImportObject("job/input/first", "body")
	runLine := startShell(f.Hosts[0], "job/input")
	f.PruneDirectory("job", "input/first")
	f.Hosts[0].RunScript("chmod 750 .")
	f.ImportObject("job/input/second", "body")
	require.Equal(t, "body750", runLine("touch third; cat second; stat -c %a .."))
}
