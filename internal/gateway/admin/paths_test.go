package admin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

func TestCommandsTellAnObjectFromTheDirectoryWithItsKey(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	f.PutObject("out/x", "old")
	f.PutObject("out", "old")
	moment := f.MarkTime()
	require.Equal(t, 1, admintest.GetReport[admin.CheckReport](f, "fsck", "out").DirectoryCount)
	for path, expected := range map[string]string{"out%s3object": "oldnew", "out": "newold"} {
		f.PutObject("out/x", "new")
		f.PutObject("out", "new")
		f.RequireCommand("sync", "/")
		f.RequireCommand("restore", path, "--at", moment)
		require.Equal(t, expected, f.RunScript(0, "cat out%s3object out/x"))
	}
}

func TestSyncFollowsASymlinkInItsPath(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir 2027; ln -s 2027 current; ln -s / outside; echo saved >current/doc")
	require.Contains(t, f.RequireCommand("sync", f.Hosts[0].MountPath+"/current/doc"), `"/2027/doc"`)
	f.RequireCommandError("is a symlink", "sync", "current/doc")
	f.RequireCommandError("leads out of the mount", "sync", f.Hosts[0].MountPath+"/outside/doc")
}

func TestCommandsResolveDotsAndSlashesAfterASymlink(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -p claims/2027; ln -s claims/2027 current")
	for path, expected := range map[string]string{
		"": `"/current"`, "/": `"/claims/2027"`, "/.": `"/claims/2027"`, "/..": `"/claims"`, "/../index": `"/claims/index"`,
	} {
		require.Contains(t, f.RequireCommand("sync", f.Hosts[0].MountPath+"/current"+path), expected)
	}
}

func TestCommandsFollowTheRenameOfTheWorkingDirectory(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	other, err := f.AddHost(t.Context())
	require.NoError(t, err)
	output := f.RunScript(0, `mkdir -p open/case; cd open/case; mv "$3/open" "$3/closed"; "$1" sync letter --cluster "$2"`,
		f.Config.Binary, f.InfoPath(), other.MountPath)
	require.Contains(t, output, `"/closed/case/letter"`)
}

func TestCommandsRefuseAPathInAnotherCluster(t *testing.T) {
	t.Parallel()
	f, other := admintest.StartFixture(t, admintest.SmallCluster), admintest.StartFixture(t, admintest.SmallCluster)
	f.RequireCommandError("another cluster", "restore", other.Hosts[0].MountPath, "--at", f.MarkTime())
}

func TestSyncWaitsForAFileThatMovesDuringIt(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	const queue = "tree/queue/1/2/3/4/5/6/7/8/9/10/11/12"
	f.RunScript(0, `mkdir -p tree/done "$1"; touch "$1/other" tree/done/other`, queue)
	f.RequireCommand("sync", "/")
	f.SetStoreFaults(control.Faults{Latency: 400 * time.Millisecond, Rules: []control.Rule{
		{Action: control.Delay, Delay: 15 * time.Second, Operations: []string{"PutObject"}},
	}})
	f.RunScript(0, `echo saved >"$3/claim"; "$1" sync tree --cluster "$2" & sleep 3; mv "$3/claim" tree/done; wait $!`,
		f.Config.Binary, f.InfoPath(), queue)
	_, oldErr := f.Bucket.Head(t.Context(), queue+"/claim", "")
	_, newErr := f.Bucket.Head(t.Context(), "tree/done/claim", "")
	require.True(t, oldErr == nil || newErr == nil, "neither key exists: %v, %v", oldErr, newErr)
}

func TestCommandsFollowTheRenameOfAMountedSubdirectory(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir current")
	host, err := f.AddHost(t.Context(), "--subdirectory", "current")
	require.NoError(t, err)
	f.RunScript(0, "mv current 2026; mkdir current")
	require.Contains(t, f.RequireCommand("sync", host.MountPath+"/doc"), `"/2026/doc"`)
}
