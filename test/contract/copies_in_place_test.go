package contract

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestAppenderAndFollowerContinueAfterACopyInPlace(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	writer := f.Hosts[0].StartWrite("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, "1")
	require.NoError(t, writer.Sync())
	follower := f.Hosts[1].OpenFile("log", os.O_RDONLY)
	f.WaitForObject("log", "1")
	f.CopyInPlace("log")
	f.CopyInPlace("log")
	require.NoError(t,
		errors.Join(writer.WriteRange(1, []byte("2")), writer.Sync(), writer.WriteRange(2, []byte("3")), writer.Close()))
	waitForAppends(f, follower, "123")
	f.WaitForTree(e2e.Tree{"log": "123"})
}

func TestWriterContinuesAfterACopyInPlace(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("table", "one")
	editor := f.StartProcess(0)
	editor.RequireContent("table", "one")
	table := editor.StartWrite("table", os.O_RDWR, "ON")
	f.CopyInPlace("table")
	require.NoError(t, errors.Join(table.Sync(), table.WriteRange(2, []byte("E")), table.Close()))
	f.WaitForTree(e2e.Tree{"table": "ONE"})
}

func TestWriterLosesToASaveBeforeACopyInPlace(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("table", "one")
	table := f.Hosts[0].StartWrite("table", os.O_RDWR, "ON")
	f.Hosts[1].MustWriteFile("table", "two")
	f.WaitForObject("table", "two")
	f.CopyInPlace("table")
	require.ErrorIs(t, table.Close(), syscall.EIO)
	f.WaitForTree(e2e.Tree{"table": "two", "table.conflict": "ONe"})
}

func TestRewriteOfUnreadAppendLosesItsRaceAfterACopyInPlace(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("log", "one")
	script := f.StartSuspendedScript(e2e.FormatPython(`
editor = os.open("log", os.O_RDWR)
os.read(editor, 9)
suspend()
while os.fstat(editor).st_size == 3:
    time.sleep(0.01)
os.pread(editor, 3, 0)
os.ftruncate(editor, 0)
os.pwrite(editor, b"ONE", 0)`))
	f.Hosts[1].RunScript("printf +two >> log")
	f.WaitForObject("log", "one+two")
	f.CopyInPlace("log")
	require.NoError(t, script.FinishScript())
	f.WaitForTree(e2e.Tree{"log": "one+two", "log.conflict": "ONE"})
}

func TestRenameAndUnlinkAfterACopyInPlaceKeepOnlyAnUnreadPut(t *testing.T) {
	for name, variant := range map[string]struct {
		changeFile func(*e2e.Fixture)
		expected   e2e.Tree
	}{
		"no change": {func(*e2e.Fixture) {}, e2e.Tree{}},
		"put":       {func(f *e2e.Fixture) { f.ImportObject("job", "object") }, e2e.Tree{"done.conflict": "object"}},
		"replacement by a rename": {func(f *e2e.Fixture) {
			f.Hosts[1].RunScript("printf file > new; mv new job")
			f.WaitForTree(e2e.Tree{"job": "file"})
		}, e2e.Tree{}},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			reader := f.StartProcess(0)
			f.ImportObject("job", "base")
			reader.RequireContent("job", "base")
			variant.changeFile(f)
			f.CopyInPlace("job")
			require.NoError(t, errors.Join(reader.Rename("job", "done"), reader.Unlink("done")))
			f.WaitForTree(variant.expected)
		})
	}
}
