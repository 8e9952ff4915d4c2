package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

func TestRestoreGivesADeletedParentItsPermissionsOfThatTime(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallCluster)
	f.runScript(0, "mkdir -m 700 by-time by-version; echo secret | tee by-time/doc by-version/doc")
	moment := f.markTime()
	version := getReport[admin.History](f, "history", "by-version/doc").Versions[0].ID
	f.runScript(0, "rm by-*/doc")
	f.markTime()
	f.runScript(0, "chmod 777 by-*")
	f.requireCommand("sync", "/")
	f.runScript(0, "rmdir by-*")

	f.requireCommand("restore", "by-time/doc", "--at", moment)
	f.requireCommand("restore", "by-version/doc", "--version", string(version))
	require.Equal(t, "700\n700\nsecret\nsecret", f.runScript(0, "stat -c %a by-*; cat by-*/doc"))
}

func TestRestoreBringsBackInheritedPermissions(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallCluster)
	f.runScript(0, "mkdir -m 750 claims")
	f.markTime()
	for _, key := range []string{"claims/scan", "claims/2027/form", "implicit/doc"} {
		f.putObject(key, "object")
	}
	moment := f.markTime()
	const describeTree = `find . -mindepth 1 -printf '%p %U:%G %m\n' | sort`
	expected := f.runScript(0, describeTree)
	require.Regexp(t, `claims/2027/form .* 640`, expected)
	f.runScript(0, "chmod -R 777 claims implicit")

	require.Contains(t, f.requireCommand("restore", "/", "--at", moment), "Restored: 6.")
	require.Equal(t, expected, f.runScript(0, describeTree))
	require.Contains(t, f.requireCommand("restore", "/", "--at", moment), "Restored: 0.")
}

func TestRestoreReturnsOnceHostsApplyTheModeOfADirectory(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallCluster)
	f.runScript(0, "mkdir -m 700 d")
	moment := f.markTime()
	for range 3 {
		require.Equal(t, "777", f.runScript(0, "chmod 777 d; stat -c %a d"))
		f.requireCommand("restore", "d", "--at", moment)
		require.Equal(t, "700", f.runScript(0, "stat -c %a d"))
	}
}

func TestRestoreSkipsTheFilesOfADirectoryThatFails(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallCluster)
	f.runScript(0, "mkdir -m 700 d{1..40}; echo secret | tee d{1..40}/doc")
	moment := f.markTime()
	f.runScript(0, "rm -r d*")
	f.requireCommand("sync", "/")
	rule := control.Rule{Action: control.Deny, Probability: 0.5, Operations: []string{"PutObject", "CopyObject"}}
	f.setStoreFaults(control.Faults{Rules: []control.Rule{rule}})
	f.requireCommandError("keys that could not be restored", "restore", "/", "--at", moment)
	require.Equal(t, "700", f.runScript(0, "stat -c %a d* | sort -u"))

	rule.Action, rule.Probability = control.Throttle, 0.3
	f.setStoreFaults(control.Faults{Rules: []control.Rule{rule}})
	f.requireCommand("restore", "/", "--at", moment)
	require.Equal(t, "700\n40", f.runScript(0, "stat -c %a d* | sort -u; cat d*/doc | wc -l"))
}

func TestStuckKeyStopsNoOtherKeyOfARestore(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallCluster)
	f.runScript(0, "mkdir d; echo good | tee d/stuck d/other d/moved")
	moment := f.markTime()
	f.denyExports("d/stuck")
	f.runScript(0, "echo bad | tee d/stuck d/other; mv d/moved d/stuck-copy")

	output, err := f.runCommand("restore", "d", "--at", moment)
	require.ErrorContains(t, err, "keys that could not be restored: 3")
	require.Regexp(t, `failed .* d/stuck`, output)
	require.Equal(t, "good\nbad", f.runScript(0, "cat d/other d/stuck"))
}

func TestRestoreMakesNoConflictCopyAndNamesItsOperator(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallCluster)
	f.runScript(0, "echo good >doc")
	moment := f.markTime()
	for _, damage := range []string{"echo bad >doc", "rm doc", "rm doc"} {
		f.runScript(0, damage)
		f.requireCommand("restore", "doc", "--at", moment)
		require.Equal(t, "good", f.runScript(0, "cat *"))
		require.Equal(t, "admin", getReport[admin.History](f, "history", "doc").Versions[0].Host)
	}
}
