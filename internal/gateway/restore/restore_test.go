package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

func TestRestoreGivesADeletedParentItsPermissionsOfThatTime(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 700 by-time by-version; echo secret | tee by-time/doc by-version/doc")
	moment := f.MarkTime()
	version := admintest.GetReport[admin.History](f, "history", "by-version/doc").Versions[0].ID
	f.RunScript(0, "rm by-*/doc")
	f.MarkTime()
	f.RunScript(0, "chmod 777 by-*")
	f.RequireCommand("sync", "/")
	f.RunScript(0, "rmdir by-*")

	f.RequireCommand("restore", "by-time/doc", "--at", moment)
	f.RequireCommand("restore", "by-version/doc", "--version", string(version))
	require.Equal(t, "700\n700\nsecret\nsecret", f.RunScript(0, "stat -c %a by-*; cat by-*/doc"))
}

func TestRestoreBringsBackInheritedPermissions(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 750 claims")
	f.MarkTime()
	for _, key := range []string{"claims/scan", "claims/2027/form", "implicit/doc"} {
		f.PutObject(key, "object")
	}
	moment := f.MarkTime()
	const describeTree = `find . -mindepth 1 -printf '%p %U:%G %m\n' | sort`
	expected := f.RunScript(0, describeTree)
	require.Regexp(t, `claims/2027/form .* 640`, expected)
	f.RunScript(0, "chmod -R 777 claims implicit")

	require.Contains(t, f.RequireCommand("restore", "/", "--at", moment), "Restored: 6.")
	require.Equal(t, expected, f.RunScript(0, describeTree))
	require.Contains(t, f.RequireCommand("restore", "/", "--at", moment), "Restored: 0.")
}

func TestRestoreReturnsOnceHostsApplyTheModeOfADirectory(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 700 d")
	moment := f.MarkTime()
	for range 3 {
		require.Equal(t, "777", f.RunScript(0, "chmod 777 d; stat -c %a d"))
		f.RequireCommand("restore", "d", "--at", moment)
		require.Equal(t, "700", f.RunScript(0, "stat -c %a d"))
	}
}

func TestRestoreSkipsTheFilesOfADirectoryThatFails(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 700 d{1..40}; echo secret | tee d{1..40}/doc")
	moment := f.MarkTime()
	f.RunScript(0, "rm -r d*")
	f.RequireCommand("sync", "/")
	rule := control.Rule{Action: control.Deny, Probability: 0.5, Operations: []string{"PutObject", "CopyObject"}}
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{rule}})
	f.RequireCommandError("keys that could not be restored", "restore", "/", "--at", moment)
	require.Equal(t, "700", f.RunScript(0, "stat -c %a d* | sort -u"))

	rule.Action, rule.Probability = control.Throttle, 0.3
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{rule}})
	f.RequireCommand("restore", "/", "--at", moment)
	require.Equal(t, "700\n40", f.RunScript(0, "stat -c %a d* | sort -u; cat d*/doc | wc -l"))
}

func TestStuckKeyStopsNoOtherKeyOfARestore(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir d; echo good | tee d/stuck d/other d/moved")
	moment := f.MarkTime()
	f.DenyExports("d/stuck")
	f.RunScript(0, "echo bad | tee d/stuck d/other; mv d/moved d/stuck-copy")

	output, err := f.RunCommand("restore", "d", "--at", moment)
	require.ErrorContains(t, err, "keys that could not be restored: 3")
	require.Regexp(t, `failed .* d/stuck`, output)
	require.Equal(t, "good\nbad", f.RunScript(0, "cat d/other d/stuck"))
}

func TestRestoreMakesNoConflictCopyAndNamesItsOperator(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	f.RunScript(0, "echo good >doc")
	moment := f.MarkTime()
	for _, damage := range []string{"echo bad >doc", "rm doc", "rm doc"} {
		f.RunScript(0, damage)
		f.RequireCommand("restore", "doc", "--at", moment)
		require.Equal(t, "good", f.RunScript(0, "cat *"))
		require.Equal(t, "admin", admintest.GetReport[admin.History](f, "history", "doc").Versions[0].Host)
	}
}
