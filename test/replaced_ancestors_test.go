package test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrunedWorkingDirectoryObeysItsNewAncestors(t *testing.T) {
	skipUnlessRoot(t)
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
			f := useSharedCluster(t)
			f.hosts[0].runScript("chmod 777 .")
			f.importObject("job/stage/input/scan", "body")
			runLine := f.hosts[0].startShell("job/stage/input")
			f.pruneDirectory("job", "stage/input/scan")
			f.hosts[0].runScript("umask 022; " + variant.replacement)
			require.Contains(t, runLine("setpriv --reuid 1002 --regid 1002 --clear-groups "+variant.command), variant.expected)
		})
	}
}

func TestPrunedWorkingDirectoryFollowsAncestorsWithInheritedPermissions(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].runScript("chmod 755 .")
	f.importObject("job/input/first", "body")
	runLine := f.hosts[0].startShell("job/input")
	f.pruneDirectory("job", "input/first")
	f.hosts[0].runScript("chmod 750 .")
	f.importObject("job/input/second", "body")
	require.Equal(t, "body750", runLine("touch third; cat second; stat -c %a .."))
}
