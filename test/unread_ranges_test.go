package test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergeIsNoReadOfAnotherLockHoldersRange(t *testing.T) {
	const overwrite = `os.pwrite(table, b"X", 1)`
	for name, variant := range map[string]struct {
		beforeMerge, calls string
		expected           tree
	}{
		"overwrite":             {"", overwrite, tree{"table": "ABc", "table.conflict": "AXc"}},
		"truncation":            {"", `os.ftruncate(table, 0); os.pwrite(table, b"X", 0)`, tree{"table": "ABc", "table.conflict": "X"}},
		"second merge":          {"", `update(other, b"C", 2); update(table, b"a", 0); ` + overwrite, tree{"table": "aBC", "table.conflict": "aXC"}},
		"other handle":          {`second = os.open(local + "table", os.O_RDWR); os.read(second, 3)`, `os.pwrite(second, b"X", 1)`, tree{"table": "ABc", "table.conflict": "AXc"}},
		"read":                  {"", `os.pread(table, 1, 1); ` + overwrite, tree{"table": "AXc"}},
		"own range":             {"", `update(other, b"C", 2); update(table, b"a", 0); update(table, b"X", 0)`, tree{"table": "XBC"}},
		"lock":                  {"", `fcntl.lockf(table, fcntl.LOCK_EX, 1, 1); ` + overwrite, tree{"table": "AXc"}},
		"lock on another file":  {"", `lock_file(local + "index"); ` + overwrite, tree{"table": "AXc"}},
		"lock of a second open": {"", `fcntl.lockf(os.open(local + "table", os.O_RDWR), fcntl.LOCK_EX); ` + overwrite, tree{"table": "AXc"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.hosts[0].runScript("touch first second index; printf abc > table")
			f.runPython(`
def lock_file(path): fcntl.flock(os.open(path, os.O_RDWR), fcntl.LOCK_EX)
def update(descriptor, content, offset):
    os.pwrite(descriptor, content, offset)
    os.fsync(descriptor)
lock_file(local + "first")
lock_file(remote + "second")
table, other = os.open(local + "table", os.O_RDWR), os.open(remote + "table", os.O_RDWR)
os.read(table, 3)
` + variant.beforeMerge + `
update(other, b"B", 1)
update(table, b"A", 0)
` + variant.calls)
			variant.expected["first"], variant.expected["second"], variant.expected["index"] = "", "", ""
			f.waitForTree(variant.expected)
		})
	}
}

// An export replaces the extents of a large file, so that only its bytes show what has changed.
func TestMergeAfterAnExportKeepsOnlyTheChangedRange(t *testing.T) {
	tail := strings.Repeat("x", 300000)
	for name, variant := range map[string]struct {
		offset   int64
		expected tree
	}{
		"changed":   {1, tree{"table": "ABc" + tail, "table.conflict": "AXc" + tail}},
		"unchanged": {2, tree{"table": "ABX" + tail}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.importObject("table", "abc"+tail)
			f.hosts[0].runScript("touch first second")
			require.NoError(t, errors.Join(f.hosts[0].openFile("first", os.O_RDWR).Lock(exclusiveFlock), f.hosts[1].openFile("second", os.O_RDWR).Lock(exclusiveFlock)))
			table, other := f.hosts[0].openFile("table", os.O_RDWR), f.hosts[1].openFile("table", os.O_RDWR)
			requireHandleContent(t, table, "abc"+tail)
			require.NoError(t, errors.Join(other.WriteRange(1, []byte("B")), other.Close()))
			f.waitForObject("table", "aBc"+tail)
			require.NoError(t, errors.Join(table.WriteRange(0, []byte("A")), table.Sync(), table.WriteRange(variant.offset, []byte("X")), table.Close()))
			variant.expected["first"], variant.expected["second"] = "", ""
			f.waitForTree(variant.expected)
		})
	}
}
