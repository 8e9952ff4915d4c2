package contract

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// The backends of PostgreSQL write its log in this way: each has its own descriptor, and they take no file lock.
func TestProcessThatTakesItsTurnWithoutALockIsToldThatItsCommitLost(t *testing.T) {
	for name, initial := range map[string]string{"allocated": "..", "empty": ""} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.Hosts[0].MustWriteFile("wal", initial)
			first, second := f.Hosts[0].OpenFile("wal", os.O_RDWR), f.StartProcess(0).OpenFile("wal", os.O_RDWR)
			require.NoError(t, errors.Join(second.WriteRange(1, []byte("B")), first.WriteRange(0, []byte("A"))))
			require.NoError(t, first.Sync())
			require.ErrorIs(t, second.Sync(), syscall.EIO)
			require.NoError(t, first.Sync())
			expected := e2e.Tree{"wal": "A.", "wal.conflict": ".B"}
			if initial == "" {
				expected = e2e.Tree{"wal": "A", "wal.conflict": "\x00B"}
			}
			f.WaitForTree(expected)
		})
	}
}

func TestEachCallThatSavesALosingEditFails(t *testing.T) {
	for name, variant := range map[string]struct{ flags, before, save string }{
		"fsync":  {"0", `os.pwrite(table, b"L", 1)`, `os.fsync(table)`},
		"close":  {"0", `os.pwrite(table, b"L", 1)`, `os.close(table)`},
		"O_SYNC": {"os.O_SYNC", ``, `os.pwrite(table, b"L", 1)`},
		"msync":  {"0", `mapping = mmap.mmap(table, 0); mapping[1:2] = b"L"`, `mapping.flush()`},
		"rename": {"0", `os.pwrite(table, b"L", 1)`, `os.rename(local + "table", local + "renamed")`},
		"unlock": {
			"0", `fcntl.flock(table, fcntl.LOCK_EX); os.pwrite(table, b"L", 1)`, `fcntl.flock(table, fcntl.LOCK_UN)`,
		},
		"unlock of another file": {
			"0", `fcntl.flock(lock, fcntl.LOCK_EX); os.pwrite(table, b"L", 1)`, `fcntl.flock(lock, fcntl.LOCK_UN)`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.RunPython(`
write_file(local + "lock", b"")
write_file(local + "table", b"..")
lock, table = os.open(local + "lock", os.O_RDWR), os.open(local + "table", os.O_RDWR | ` + variant.flags + `)
` + variant.before + `
write_file(remote + "table", b"W", 0)
require_eio(lambda: ` + variant.save + `)
for name in ("lock", "table"):  # An unlock that fails has released its lock.
    fcntl.flock(os.open(remote + name, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)`)
			f.WaitForTree(e2e.Tree{"lock": "", "table": "W.", "table.conflict": ".L"})
		})
	}
}

func TestHandleThatLostAnEditCanOnlyBeRead(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("table", "..")
	table := f.Hosts[0].StartWrite("table", os.O_RDWR, "L")
	f.Hosts[1].MustWriteFile("table", "won")
	require.ErrorIs(t, table.Sync(), syscall.EIO)
	require.ErrorIs(t, table.Sync(), syscall.EIO, "a repeated fsync must not confirm the edit")
	require.ErrorIs(t, table.WriteRange(1, []byte("X")), syscall.EIO)
	require.ErrorIs(t, table.Truncate(0), syscall.EIO)
	e2e.RequireHandleContent(t, table, "L.")
	require.ErrorIs(t, table.Close(), syscall.EIO)
	require.NoError(t, f.Hosts[0].StartWrite("table", os.O_RDWR, "W").Close(), "a new open is not affected")
	f.WaitForTree(e2e.Tree{"table": "Won", "table.conflict": "L."})
}

func TestLosersOtherThanAnEditAgainstAFileSaveSucceed(t *testing.T) {
	saveFile := func(f *e2e.Fixture) { f.Hosts[1].MustWriteFile("doc", "won") }
	for name, variant := range map[string]struct {
		flags     int
		interfere func(*e2e.Fixture)
		expected  e2e.Tree
	}{
		"rewrite against a save": {os.O_TRUNC, saveFile, e2e.Tree{"doc": "won", "doc.conflict": "LL"}},
		"edit against a PUT": {
			0, func(f *e2e.Fixture) { f.ImportObject("doc", "won") }, e2e.Tree{"doc": "won", "doc.conflict": "LL.."},
		},
		"edit against a PUT and a save": {
			0, func(f *e2e.Fixture) { f.ImportObject("doc", "object"); saveFile(f) },
			e2e.Tree{"doc": "won", "doc.conflict": "LL.."},
		},
		"edit against a removal": {
			0, func(f *e2e.Fixture) { require.NoError(f.T, f.Hosts[1].Unlink("doc")) }, e2e.Tree{"doc.conflict": "LL.."},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.Hosts[0].MustWriteFile("doc", "....")
			f.WaitForObject("doc", "....")
			loser := f.Hosts[0].StartWrite("doc", os.O_RDWR|variant.flags, "L")
			variant.interfere(f)
			require.NoError(t, errors.Join(loser.Sync(), loser.WriteAll([]byte("L")), loser.Close()))
			f.WaitForTree(variant.expected)
		})
	}
}

func TestSecondSaveAfterARewriteIsAnEditInPlace(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	table := f.Hosts[0].StartWrite("table", os.O_RDWR|os.O_CREATE|os.O_TRUNC, "..")
	require.NoError(t, errors.Join(table.Sync(), table.WriteRange(0, []byte("L"))))
	f.Hosts[1].MustWriteFile("table", "won")
	require.ErrorIs(t, table.Sync(), syscall.EIO)
	f.WaitForTree(e2e.Tree{"table": "won", "table.conflict": "L."})
}
