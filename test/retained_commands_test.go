package test

import (
	"os"
	"os/exec"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

func (f *fixture) requireToolFailure(expectedMessage string, arguments ...string) {
	f.t.Helper()
	arguments = append(arguments, "--cluster", f.cluster.InfoPath())
	output, err := exec.CommandContext(f.t.Context(), f.cluster.Config.Binary, arguments...).CombinedOutput()
	require.Error(f.t, err)
	require.Contains(f.t, string(output), expectedMessage)
}

func TestConflictsListsBothKindsOfCopies(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("doc.txt", "base")
	loser := f.hosts[0].startWrite("doc.txt", os.O_WRONLY|os.O_TRUNC, "file")
	f.importObject("doc.txt", "object")
	require.NoError(t, loser.Close())
	deletedKey := f.putRetainedCopy("gone/scan 1.pdf", "retained", 0, time.Unix(2000, 0))
	f.putRetainedCopy("doc.txt", "retained", 0, time.Unix(1000, 0))
	listField := func(field string, arguments ...string) string {
		return gjson.Get(f.runTool(append([]string{"conflicts", "list"}, arguments...)...), "#."+field).Raw
	}
	require.Equal(t, `["conflict","retained","retained"]`, listField("kind", f.directory))
	require.Equal(t, `["h0","host7","host7"]`, listField("host", f.directory))
	require.Equal(t, `["object-write","file-removal","file-removal"]`, listField("cause", f.directory))
	deletedPath := f.directory + "/gone/scan 1.pdf"
	require.Equal(t, `["`+deletedPath+`"]`, listField("original_path", deletedPath))
	require.Equal(t, `["`+deletedKey+`"]`, listField("path", f.directory+"/gone"))
	require.Equal(t, `["conflict"]`, listField("kind", f.directory, "--retained-limit=0"))
	require.Contains(t, f.runTool("conflicts", "list", f.directory, "--retained-limit=1"), "More retained copies exist")
	f.requireToolFailure("mistyped", "conflicts", "list", f.directory+"/mistyped")
}

func TestOperatorShowsAndDeletesARetainedCopy(t *testing.T) {
	skipUnlessRoot(t)
	f := useSharedCluster(t)
	key := f.putRetainedCopy("doc.txt", "retained", 0, time.Now())
	historyPath := gjson.Get(f.runTool("conflicts", "show", key), "history_path").String()
	f.hosts[0].requireContent(path.Join("..", historyPath), "retained")
	f.requireToolFailure(historyPath, "conflicts", "resolve", key, "--keep", "copy")
	f.runTool("conflicts", "resolve", key, "--keep", "current")
	require.Empty(t, f.hosts[0].listHistory(0, "doc.txt"))
	f.requireToolFailure("not a retained copy", "conflicts", "resolve", key, "--keep", "current")
	f.requireToolFailure("not a retained copy",
		"conflicts", "resolve", keymap.RetainedPrefix+"../root", "--keep", "current")
}

func TestFsckImportAndRestoreIgnoreRetainedCopies(t *testing.T) {
	f := startMinimalCluster(t)
	f.importObject("doc", "object")
	f.putRetainedCopy("doc", "current", 0, time.Unix(1000, 0))
	deletedKey := f.putRetainedCopy("doc", "deleted", 0, time.Unix(2000, 0))
	root := s3client.New(&f.cluster.Info, "")
	restoreTime := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(restoreTime.Add(time.Second))) // The bucket's times have whole seconds.
	f.runTool("conflicts", "resolve", deletedKey, "--keep", "current")
	f.runTool("import", "/")
	f.runTool("restore", "/", "--at", restoreTime.Format(time.RFC3339))
	f.runTool("sync", "/")
	require.NotContains(t, f.runTool("fsck"), "retained")
	_, err := root.GetObject(t.Context(), deletedKey, "")
	require.ErrorIs(t, err, s3client.ErrNotFound)
	require.Equal(t, f.directory, f.hosts[0].runScript("ls -A .."))
	f.waitForTree(tree{"doc": "object"})
}
