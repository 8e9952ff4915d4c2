package test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSaveAfterMoveToDirectoryThatVanishedBecomesConflictCopy(t *testing.T) {
	const directoryCount = 8 // Some are on another shard than inbox.
	f := useSharedCluster(t)
	expected := tree{}
	require.NoError(t, f.hosts[0].Mkdir("inbox"))
	for index := range directoryCount {
		path := fmt.Sprint("inbox/doc", index)
		f.hosts[0].writeFile(path, "base")
		file := f.hosts[0].openFile(path, os.O_RDWR)
		f.hosts[1].runScript(fmt.Sprintf("mkdir outbox%d; mv %s outbox%[1]d", index, path))
		if index%2 == 1 { // The lock shows the host where the file is.
			require.NoError(t, errors.Join(file.Lock(exclusiveFlock), file.Unlock(exclusiveFlock)))
		}
		f.hosts[1].runScript(fmt.Sprint("rm -r outbox", index))
		require.NoError(t, errors.Join(file.WriteAll([]byte("edit")), file.Close()))
		expected[path+".conflict"] = "edit"
	}
	f.waitForTree(expected)
}

func TestConflictCopyIsNoMoreOpenThanItsFile(t *testing.T) {
	for name, test := range map[string]struct {
		initialMode, laterMode uint32
		changingHost           int
		expected               string
	}{
		"chmod":                 {0o644, 0o600, 0, "600"},
		"chmod by another host": {0o644, 0o640, 1, "640"},
		"setuid and setgid":     {0o6777, 0o6777, 0, "777"},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.hosts[0].writeFile("doc", "base")
			require.NoError(t, f.hosts[0].Chmod("doc", test.initialMode))
			file := f.hosts[0].openFile("doc", os.O_RDWR|os.O_TRUNC)
			require.NoError(t, f.hosts[test.changingHost].Chmod("doc", test.laterMode))
			f.hosts[2].writeFile("doc", "winner")
			require.NoError(t, errors.Join(file.WriteAll([]byte("private")), file.Sync()))
			require.Equal(t, test.expected, f.hosts[1].runScript("stat -c %a doc.conflict*"))
			require.NoError(t, errors.Join(f.hosts[0].Chmod("doc", 0o400), file.WriteAll([]byte("!")), file.Close()))
			require.Equal(t, "400", f.hosts[1].runScript("stat -c %a doc.conflict*"))
		})
	}
}
