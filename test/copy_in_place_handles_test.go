package test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAppenderAndFollowerContinueAfterACopyInPlace(t *testing.T) {
	f := useSharedCluster(t)
	writer := f.hosts[0].startWrite("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, "1")
	require.NoError(t, writer.Sync())
	follower := f.hosts[1].openFile("log", os.O_RDONLY)
	f.waitForObject("log", "1")
	f.copyInPlace("log")
	f.copyInPlace("log")
	require.NoError(t, errors.Join(writer.WriteRange(1, []byte("2")), writer.Sync(), writer.WriteRange(2, []byte("3")), writer.Close()))
	f.waitForAppends(follower, "123")
	f.waitForTree(tree{"log": "123"})
}

func TestWriterContinuesAfterACopyInPlace(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("table", "one")
	editor := f.startProcess(0)
	editor.requireContent("table", "one")
	table := editor.startWrite("table", os.O_RDWR, "ON")
	f.copyInPlace("table")
	require.NoError(t, errors.Join(table.Sync(), table.WriteRange(2, []byte("E")), table.Close()))
	f.waitForTree(tree{"table": "ONE"})
}

func TestWriterLosesToASaveBeforeACopyInPlace(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("table", "one")
	table := f.hosts[0].startWrite("table", os.O_RDWR, "ON")
	f.hosts[1].writeFile("table", "two")
	f.waitForObject("table", "two")
	f.copyInPlace("table")
	require.ErrorIs(t, table.Close(), syscall.EIO)
	f.waitForTree(tree{"table": "two", "table.conflict": "ONe"})
}

func TestRewriteOfUnreadAppendLosesItsRaceAfterACopyInPlace(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("log", "one")
	script := f.startSuspendedScript(formatPython(`
editor = os.open("log", os.O_RDWR)
os.read(editor, 9)
suspend()
while os.fstat(editor).st_size == 3:
    time.sleep(0.01)
os.pread(editor, 3, 0)
os.ftruncate(editor, 0)
os.pwrite(editor, b"ONE", 0)`))
	f.hosts[1].runScript("printf +two >> log")
	f.waitForObject("log", "one+two")
	f.copyInPlace("log")
	require.NoError(t, script.finishScript())
	f.waitForTree(tree{"log": "one+two", "log.conflict": "ONE"})
}
