package contract

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestSaveAfterMoveToDirectoryThatVanishedBecomesConflictCopy(t *testing.T) {
	const directoryCount = 8 // Some are on another shard than inbox.
	f := e2e.UseSharedCluster(t)
	expected := e2e.Tree{}
	require.NoError(t, f.Hosts[0].Mkdir("inbox"))
	for index := range directoryCount {
		path := fmt.Sprint("inbox/doc", index)
		f.Hosts[0].MustWriteFile(path, "base")
		file := f.Hosts[0].OpenFile(path, os.O_RDWR)
		f.Hosts[1].RunScript(fmt.Sprintf("mkdir outbox%d; mv %s outbox%[1]d", index, path))
		if index%2 == 1 { // The lock shows the host where the file is.
			require.NoError(t, errors.Join(file.Lock(e2e.ExclusiveFlock), file.Unlock(e2e.ExclusiveFlock)))
		}
		f.Hosts[1].RunScript(fmt.Sprint("rm -r outbox", index))
		require.NoError(t, errors.Join(file.WriteAll([]byte("edit")), file.Close()))
		expected[path+".conflict"] = "edit"
	}
	f.WaitForTree(expected)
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
			f := e2e.UseSharedCluster(t)
			f.Hosts[0].MustWriteFile("doc", "base")
			require.NoError(t, f.Hosts[0].Chmod("doc", test.initialMode))
			file := f.Hosts[0].OpenFile("doc", os.O_RDWR|os.O_TRUNC)
			require.NoError(t, f.Hosts[test.changingHost].Chmod("doc", test.laterMode))
			f.Hosts[2].MustWriteFile("doc", "winner")
			require.NoError(t, errors.Join(file.WriteAll([]byte("private")), file.Sync()))
			require.Equal(t, test.expected, f.Hosts[1].RunScript("stat -c %a doc.conflict*"))
			require.NoError(t, errors.Join(f.Hosts[0].Chmod("doc", 0o400), file.WriteAll([]byte("!")), file.Close()))
			require.Equal(t, "400", f.Hosts[1].RunScript("stat -c %a doc.conflict*"))
		})
	}
}
