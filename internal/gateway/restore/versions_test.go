package restore_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

func TestRestoreBringsBackADeletedTreeWithItsAttributes(t *testing.T) {
	if t.Parallel(); os.Geteuid() != 0 {
		t.Skip("only root can change owners")
	}
	f := admintest.StartFixture(t, admintest.SmallCluster)
	f.RunScript(0, `mkdir -p top/tree/{empty,sub}; cd top; chown 3:4 .; chmod 710 .; cd tree
		echo a >sub/a; : >zero; seq 2000000 >large; ln -s sub/a link
		echo file >replaced; echo early >removed-before; echo other >../tree2
		chown -R 7:8 .; chmod 750 . sub; chmod 1700 empty; chmod 600 sub/a replaced`)
	f.MarkTime()
	f.PutObject("top/tree/replaced", "object")
	f.RunScript(0, "rm top/tree/removed-before")
	moment := f.MarkTime()
	const describeTree = `stat -c %u:%g:%a top; find top/tree -printf '%p %y %U:%G %m %l\n' | sort; ` +
		`find top/tree -type f | sort | xargs sha256sum`
	expected := f.RunScript(0, describeTree)
	f.RunScript(0, "echo later >top/tree/sub/a; echo later >top/tree/created-after")
	f.RequireCommand("sync", "top")
	f.RunScript(0, "rm -r top")

	require.Regexp(t, `(?s)undelete .* top/tree/empty/\n.*To restore: 9\.`,
		f.RequireCommand("restore", "top/tree", "--at", moment, "--dry-run"))
	require.Empty(t, f.RunScript(0, "ls"))
	f.DenyExports("top/tree/zero")
	f.RequireCommandError("keys that could not be restored: 1", "restore", "top/tree", "--at", moment)
	f.SetStoreFaults(control.Faults{})
	require.Contains(t, f.RequireCommand("restore", filepath.Join(f.Hosts[0].MountPath, "top/tree"), "--at", moment),
		"Restored: 1. Unchanged: 7.")
	require.Equal(t, expected, f.RunScript(0, describeTree))
	require.Equal(t, "tree", f.RunScript(0, "ls top"))
	f.RequireCommand("fsck", "--content")
}

func TestRestoreRevertsFilesAndKeepsWhatItReplaces(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir d; echo good | tee d/busy d/x")
	moment := f.MarkTime()
	var writers errgroup.Group
	writers.SetLimit(16)
	for range 1100 { // the versions of this key span two pages
		writers.Go(func() error {
			_, err := f.Bucket.Put(t.Context(), "d/busy", nil, bucket.Condition{Unconditional: true}, []byte("bad"))
			return err
		})
	}
	require.NoError(t, writers.Wait())
	f.RunScript(0, "echo bad >d/x; echo new >d/y")
	f.RequireCommand("restore", "/", "--at", moment)
	require.Equal(t, "good\ngood\nnew", f.RunScript(0, "cat d/{busy,x,y}"))

	versions := admintest.GetReport[admin.History](f, "history", "d/x").Versions
	require.Equal(t, "admin", versions[0].Host)
	f.RequireCommand("restore", "d/x", "--version", string(versions[1].ID))
	require.Equal(t, "bad", f.RunScript(0, "cat d/x"))

	f.RequireCommandError("give either --at or --version", "restore", "d/x")
	f.RequireCommandError(`--at is "yesterday"`, "restore", "d/x", "--at", "yesterday")
	f.RequireCommandError("in the future", "restore", "d/x", "--at", "-1h")
	f.RequireCommandError("no such version", "restore", "d/x", "--at", "24h")
	f.RequireCommandError("no such version", "restore", "mistyped", "--at", moment)
}
