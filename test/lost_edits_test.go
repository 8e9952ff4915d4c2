package test

import (
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func (files tree) hasConflictCopy() bool {
	isCopy := func(path string) bool { return strings.Contains(path, ".conflict") }
	return slices.ContainsFunc(slices.Collect(maps.Keys(files)), isCopy)
}

// formatEditSave returns a Python statement for call, which saves an edit in place that races only with file saves.
// The call must fail exactly if expected has a conflict copy.
func formatEditSave(call string, expected tree) string {
	if expected.hasConflictCopy() {
		return "require_eio(lambda: " + call + ")"
	}
	return call
}

// The backends of PostgreSQL write its log in this way: each has its own descriptor, and they take no file lock.
func TestProcessThatTakesItsTurnWithoutALockIsToldThatItsCommitLost(t *testing.T) {
	for name, initial := range map[string]string{"allocated": "..", "empty": ""} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.hosts[0].writeFile("wal", initial)
			first, second := f.hosts[0].openFile("wal", os.O_RDWR), f.startProcess(0).openFile("wal", os.O_RDWR)
			require.NoError(t, errors.Join(second.WriteRange(1, []byte("B")), first.WriteRange(0, []byte("A"))))
			require.NoError(t, first.Sync())
			require.ErrorIs(t, second.Sync(), syscall.EIO)
			require.NoError(t, first.Sync())
			expected := tree{"wal": "A.", "wal.conflict": ".B"}
			if initial == "" {
				expected = tree{"wal": "A", "wal.conflict": "\x00B"}
			}
			f.waitForTree(expected)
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
			f := useSharedCluster(t)
			f.runPython(`
write_file(local + "lock", b"")
write_file(local + "table", b"..")
lock, table = os.open(local + "lock", os.O_RDWR), os.open(local + "table", os.O_RDWR | ` + variant.flags + `)
` + variant.before + `
write_file(remote + "table", b"W", 0)
require_eio(lambda: ` + variant.save + `)
for name in ("lock", "table"):  # An unlock that fails has released its lock.
    fcntl.flock(os.open(remote + name, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)`)
			f.waitForTree(tree{"lock": "", "table": "W.", "table.conflict": ".L"})
		})
	}
}

func TestHandleThatLostAnEditCanOnlyBeRead(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("table", "..")
	table := f.hosts[0].startWrite("table", os.O_RDWR, "L")
	f.hosts[1].writeFile("table", "won")
	require.ErrorIs(t, table.Sync(), syscall.EIO)
	require.ErrorIs(t, table.Sync(), syscall.EIO, "a repeated fsync must not confirm the edit")
	require.ErrorIs(t, table.WriteRange(1, []byte("X")), syscall.EIO)
	require.ErrorIs(t, table.Truncate(0), syscall.EIO)
	requireHandleContent(t, table, "L.")
	require.ErrorIs(t, table.Close(), syscall.EIO)
	require.NoError(t, f.hosts[0].startWrite("table", os.O_RDWR, "W").Close(), "a new open is not affected")
	f.waitForTree(tree{"table": "Won", "table.conflict": "L."})
}

func TestLosersOtherThanAnEditAgainstAFileSaveSucceed(t *testing.T) {
	saveFile := func(f *fixture) { f.hosts[1].writeFile("doc", "won") }
	for name, variant := range map[string]struct {
		flags     int
		interfere func(*fixture)
		expected  tree
	}{
		"rewrite against a save": {os.O_TRUNC, saveFile, tree{"doc": "won", "doc.conflict": "LL"}},
		"edit against a PUT": {
			0, func(f *fixture) { f.importObject("doc", "won") }, tree{"doc": "won", "doc.conflict": "LL.."},
		},
		"edit against a PUT and a save": {
			0, func(f *fixture) { f.importObject("doc", "object"); saveFile(f) },
			tree{"doc": "won", "doc.conflict": "LL.."},
		},
		"edit against a removal": {
			0, func(f *fixture) { require.NoError(f.t, f.hosts[1].Unlink("doc")) }, tree{"doc.conflict": "LL.."},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.hosts[0].writeFile("doc", "....")
			f.waitForObject("doc", "....")
			loser := f.hosts[0].startWrite("doc", os.O_RDWR|variant.flags, "L")
			variant.interfere(f)
			require.NoError(t, errors.Join(loser.Sync(), loser.WriteAll([]byte("L")), loser.Close()))
			f.waitForTree(variant.expected)
		})
	}
}

func TestSecondSaveAfterARewriteIsAnEditInPlace(t *testing.T) {
	f := useSharedCluster(t)
	table := f.hosts[0].startWrite("table", os.O_RDWR|os.O_CREATE|os.O_TRUNC, "..")
	require.NoError(t, errors.Join(table.Sync(), table.WriteRange(0, []byte("L"))))
	f.hosts[1].writeFile("table", "won")
	require.ErrorIs(t, table.Sync(), syscall.EIO)
	f.waitForTree(tree{"table": "won", "table.conflict": "L."})
}
