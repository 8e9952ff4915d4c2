package restore_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestRestoreGivesARemovedImplicitDirectoryWhatItInheritedAtItsCreation(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 755 claim; chown 1000 claim")
	f.MarkTime()
	f.PutObject("claim/scans/page", "uploaded")
	f.RequireCommand("sync", "/")
	f.RequirePermissions(map[string]string{"claim/scans": "1000 755"})
	f.MarkTime()
	f.RunScript(0, "chown 1001 claim; chmod 750 claim")
	f.MarkTime()
	f.PutObject("claim/scans/later/page", "uploaded")
	moment := f.MarkTime()
	expected := map[string]string{"claim": "1001 750", "claim/scans": "1000 755", "claim/scans/later": "1001 750"}
	f.RequirePermissions(expected)
	f.RunScript(0, "rm -r claim")
	f.RequireCommand("restore", "claim", "--at", moment)
	f.RequirePermissions(expected)
}

func TestKnownBugRestoreDatesAMovedImplicitDirectoryByItsMove(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 755 claim; chown 1000 claim")
	f.MarkTime()
	f.PutObject("claim/scans/page", "uploaded")
	f.MarkTime()
	f.RunScript(0, "stat claim/scans/page; chmod 700 claim")
	f.MarkTime()
	f.RunScript(0, "mv claim/scans claim/moved")
	moment := f.MarkTime()
	f.RequirePermissions(map[string]string{"claim/moved": "1000 755"})
	f.RunScript(0, "rm -r claim")
	_, err := f.RunCommand("restore", "claim", "--at", moment)
	var violation error
	if mode := f.RunScript(0, "stat -c %a claim/moved"); mode != "755" && err == nil {
		violation = fmt.Errorf("the directory has mode %s, expected 755 or a report", mode)
	}
	devclustertest.ExpectViolation(t, "moved implicit directory", violation)
}

func TestRestoreReportsAnImplicitDirectoryWhoseParentHasReplacedAnother(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 755 tree tree/current tree/next; chown 1000 tree/current; chown 1001 tree/next")
	f.MarkTime()
	f.PutObject("tree/current/scans/page", "former")
	f.PutObject("tree/next/scans/page", "uploaded")
	f.MarkTime()
	f.RunScript(0, "ls -lR tree; mv tree/current tree/former; mv tree/next tree/current")
	f.MarkTime()
	moment := f.MarkTime()
	f.RequirePermissions(map[string]string{"tree/current/scans": "1001 755"})
	f.RunScript(0, "rm -r tree")
	_, err := f.RunCommand("restore", "tree", "--at", moment)
	owner := f.RunScript(0, "stat -c %u tree/current/scans")
	require.NotEqual(t, "1000", owner)
	require.True(t, owner == "1001" || err != nil, "the owner is %s, and restore has reported nothing", owner)
}
