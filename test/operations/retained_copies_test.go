package operations

import (
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

func requireToolFailure(f *e2e.Fixture, expectedMessage string, arguments ...string) {
	f.T.Helper()
	arguments = append(arguments, "--cluster", f.Cluster.InfoPath())
	output, err := exec.CommandContext(f.T.Context(), f.Cluster.Config.Binary, arguments...).CombinedOutput()
	require.Error(f.T, err)
	require.Contains(f.T, string(output), expectedMessage)
}

func TestConflictsListsBothKindsOfCopies(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("doc.txt", "base")
	loser := f.Hosts[0].StartWrite("doc.txt", os.O_WRONLY|os.O_TRUNC, "file")
	f.ImportObject("doc.txt", "object")
	require.NoError(t, loser.Close())
	deletedKey := putRetainedCopy(f, "gone/scan 1.pdf", "retained", 0, time.Unix(2000, 0))
	putRetainedCopy(f, "doc.txt", "retained", 0, time.Unix(1000, 0))
	listField := func(field string, arguments ...string) string {
		return gjson.Get(f.RunTool(append([]string{"conflicts", "list"}, arguments...)...), "#."+field).Raw
	}
	require.Equal(t, `["conflict","retained","retained"]`, listField("kind", f.Directory))
	require.Equal(t, `["h0","host7","host7"]`, listField("host", f.Directory))
	require.Equal(t, `["object-write","file-removal","file-removal"]`, listField("cause", f.Directory))
	deletedPath := f.Directory + "/gone/scan 1.pdf"
	require.Equal(t, `["`+deletedPath+`"]`, listField("original_path", deletedPath))
	require.Equal(t, `["`+deletedKey+`"]`, listField("path", f.Directory+"/gone"))
	require.Equal(t, `["conflict"]`, listField("kind", f.Directory, "--retained-limit=0"))
	require.Contains(t, f.RunTool("conflicts", "list", f.Directory, "--retained-limit=1"), "More retained copies exist")
	requireToolFailure(f, "mistyped", "conflicts", "list", f.Directory+"/mistyped")
}

func TestOperatorShowsAndDeletesARetainedCopy(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.UseSharedCluster(t)
	key := putRetainedCopy(f, "doc.txt", "retained", 0, time.Now())
	historyPath := gjson.Get(f.RunTool("conflicts", "show", key), "history_path").String()
	f.Hosts[0].RequireContent(path.Join("..", historyPath), "retained")
	requireToolFailure(f, historyPath, "conflicts", "resolve", key, "--keep", "copy")
	f.RunTool("conflicts", "resolve", key, "--keep", "current")
	require.Empty(t, f.Hosts[0].ListHistory(0, "doc.txt"))
	requireToolFailure(f, "not a retained copy", "conflicts", "resolve", key, "--keep", "current")
	requireToolFailure(f, "not a retained copy",
		"conflicts", "resolve", keymap.RetainedPrefix+"../root", "--keep", "current")
}

func TestFsckImportAndRestoreIgnoreRetainedCopies(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ImportObject("doc", "object")
	putRetainedCopy(f, "doc", "current", 0, time.Unix(1000, 0))
	deletedKey := putRetainedCopy(f, "doc", "deleted", 0, time.Unix(2000, 0))
	root := s3client.New(&f.Cluster.Info, "")
	restoreTime := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(restoreTime.Add(time.Second))) // The bucket's times have whole seconds.
	f.RunTool("conflicts", "resolve", deletedKey, "--keep", "current")
	f.RunTool("import", "/")
	f.RunTool("restore", "/", "--at", restoreTime.Format(time.RFC3339))
	f.RunTool("sync", "/")
	require.NotContains(t, f.RunTool("fsck"), "retained")
	_, err := root.GetObject(t.Context(), deletedKey, "")
	require.ErrorIs(t, err, s3client.ErrNotFound)
	require.Equal(t, f.Directory, f.Hosts[0].RunScript("ls -A .."))
	f.WaitForTree(e2e.Tree{"doc": "object"})
}

func TestCommandsReportTheCopyThatARaceHasRetained(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ImportObject("scan 1%.pdf", "object")
	f.Hosts[0].MustWriteFile("scan 1%.pdf", "edit")
	f.RequireRetainedCopies(e2e.RetainedCopies{"scan 1%.pdf": {"object"}})
	totals := gjson.Get(f.RunTool("status"), "retained_copies")
	require.JSONEq(t, `{"count": 1, "bytes": 6}`, totals.Get("total").Raw)
	require.EqualValues(t, 1, totals.Get("today.count").Int()+totals.Get("yesterday.count").Int())
	listed := gjson.Get(f.RunTool("conflicts", "list"), "0.[kind,original_path,host,cause]").Raw
	require.JSONEq(t, `["retained", "`+f.Directory+`/scan 1%.pdf", "bucket", "unread-object"]`, listed)
}

func TestOwnerOfAFileRestoresItsRetainedCopy(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 777 shared")
	releaseExports := f.HoldExports("shared/doc")
	f.Hosts[0].RunScript(e2e.FormatAsUser(1001, "printf secret > shared/doc; chmod 640 shared/doc") + "; rm shared/doc")
	releaseExports()
	f.RequireRetainedCopies(e2e.RetainedCopies{"shared/doc": {"secret"}})
	const copies = "shared/.duplexfs-versions/doc/*.conflict-*"
	f.Hosts[0].RequireFailure(e2e.FormatAsUser(1002, "cat "+copies), "No such file or directory")
	f.Hosts[0].RunScript(e2e.FormatAsUser(1001, "cp "+copies+" shared/doc"))
	f.WaitForTree(e2e.Tree{"shared/doc": "secret"})
}

func TestCopiesOfALockFileDoNotHideOtherRetainedCopies(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	releaseExports := f.HoldExports("")
	f.Hosts[0].RunScript("for name in lock{,,,,,,,} scan; do printf content > $name; rm $name; done")
	releaseExports()
	f.RunTool("sync", f.Directory)
	f.WaitForRetainedCopies(e2e.RetainedCopies{"lock": slices.Repeat([]string{"content"}, 8), "scan": {"content"}})
	arguments := []string{"conflicts", "list", f.Directory, "--retained-limit=5", "--cluster", f.Cluster.InfoPath()}
	table, err := exec.CommandContext(t.Context(), f.Cluster.Config.Binary, arguments...).Output()
	require.NoError(t, err)
	require.Contains(t, string(table), "/scan.conflict-")
	require.Equal(t, 8, strings.Count(f.RunTool("conflicts", "list", f.Directory+"/lock"), "/lock.conflict-"))
}
