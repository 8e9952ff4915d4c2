package contract

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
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

func TestConflictCopyFromALostDirectoryReplacesNoFileOfTheRoot(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 2, Stores: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[0].RunScript("mkdir job next; echo -n root > ../index.db; echo -n old > job/index.db")
	file := f.Hosts[0].StartWrite("job/index.db", os.O_WRONLY, "new")
	f.Hosts[1].RunScript("rm -r job; ln -s next job")
	require.NoError(t, file.Close())

	copyPath := gjson.Get(f.RunTool("conflicts", "list", "--json"), "@dig:path|0").String()
	output, err := exec.Command(f.Cluster.Config.Binary, "conflicts", "resolve", copyPath, "--keep", "copy", "--cluster",
		f.Cluster.InfoPath()).CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), "is not its original")
	require.Equal(t, "rootnew", f.Hosts[0].RunScript("cat ../index.db ../index.conflict-*"))
}

func TestLostUpdateLeavesTheCopyOfADisplacedSaveIntact(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("claim", "base")
	script := f.StartSuspendedScript(e2e.FormatPython(`
import concurrent.futures
claim, lock = os.open("claim", os.O_RDWR), os.open("lock", os.O_RDWR | os.O_CREAT)
suspend()
fcntl.flock(lock, fcntl.LOCK_EX)
concurrent.futures.ThreadPoolExecutor(1).submit(os.pread, claim, 1, 0).result()
os.pwrite(claim, b"W", 0)
os.close(claim)`))
	release := f.HoldExports("claim")
	f.Hosts[1].MustWriteFile("claim", "saved!")
	f.WaitForHeldRequests(true)
	f.PutObject("claim", "object")
	release()
	f.WaitUntil(func() error {
		return e2e.CompareContent("saved!", []byte(f.Hosts[1].RunScript("find -name 'claim.conflict*' -exec cat {} +")))
	})
	require.NoError(t, script.FinishScript())
	require.Equal(t, "Wase object saved!", f.Hosts[1].RunScript("grep -h . claim* | LC_ALL=C sort | xargs"))
}
