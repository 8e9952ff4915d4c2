package contract

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestRewriteAfterFstatKeepsTheAppendThatItHasNotRead(t *testing.T) {
	const rewrite = `os.ftruncate(notes, 0); os.pwrite(notes, b"ONE", 0)`
	// A read through the page cache does not show which bytes the program has got.
	replacedTree := e2e.Tree{"notes": "ONE", e2e.RetainedPrefix + "notes": "one+two"}
	for name, variant := range map[string]struct {
		calls    string
		expected e2e.Tree
	}{
		"truncation": {rewrite, e2e.Tree{"notes": "one+two", "notes.conflict": "ONE"}},
		"overwrite": {
			`os.pwrite(notes, b"ONE", 0); os.pwrite(notes, b"!", 3)`, e2e.Tree{"notes": "one+two", "notes.conflict": "ONE!two"},
		},
		"read of the start":  {`os.pread(notes, 3, 0); ` + rewrite, e2e.Tree{"notes": "one+two", "notes.conflict": "ONE"}},
		"read of the append": {`os.pread(notes, 9, 3); ` + rewrite, e2e.Tree{"notes": "ONE"}},
		"read by path":       {`read_file(local + "notes"); ` + rewrite, e2e.Tree{"notes": "ONE"}},
		"open by path": {
			`open(local + "notes").close(); ` + rewrite, e2e.Tree{"notes": "one+two", "notes.conflict": "ONE"},
		},
		"short read by path": {
			`os.read(os.open(local + "notes", os.O_RDONLY), 4); ` + rewrite,
			e2e.Tree{"notes": "one+two", "notes.conflict": "ONE"},
		},
		"short sendfile": {
			`os.sendfile(os.memfd_create("header"), os.open(local + "notes", os.O_RDONLY), 0, 1); ` + rewrite, replacedTree,
		},
		"short cached read": {`os.read(os.open(local + "notes", os.O_RDWR | os.O_SYNC), 4); ` + rewrite, replacedTree},
		"whole cached read": {`os.read(os.open(local + "notes", os.O_RDWR | os.O_SYNC), 9); ` + rewrite, replacedTree},
		"lock":              {`fcntl.flock(notes, fcntl.LOCK_EX); ` + rewrite, e2e.Tree{"notes": "ONE"}},
		"edit of the start": {`os.pwrite(notes, b"ONE", 0)`, e2e.Tree{"notes": "ONE+two"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.RunPython(`
write_file(local + "notes", b"one")
notes = os.open(local + "notes", os.O_RDWR)
os.read(notes, 9)
write_file(remote + "notes", b"+two", os.O_APPEND)
while os.fstat(notes).st_size == 3:
    time.sleep(0.01)
` + variant.calls)
			f.WaitForTree(variant.expected)
		})
	}
}

func TestAppendThatIsReadByPathBeforeFstatCountsAsRead(t *testing.T) {
	for name, variant := range map[string]struct {
		calls    string
		expected e2e.Tree
	}{
		"whole": {`read_file(local + "notes")`, e2e.Tree{"notes": "ONE"}},
		"start": {
			`os.read(os.open(local + "notes", os.O_RDONLY), 4)`, e2e.Tree{"notes": "one+two", "notes.conflict": "ONE"},
		},
		"later append": {
			`read_file(local + "notes"); write_file(remote + "notes", b"!", os.O_APPEND)`,
			e2e.Tree{"notes": "one+two!", "notes.conflict": "ONE"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.RunPython(`
write_file(local + "notes", b"one")
notes = os.open(local + "notes", os.O_RDWR)
os.read(notes, 9)
write_file(remote + "notes", b"+two", os.O_APPEND)
` + variant.calls + `
while os.fstat(notes).st_size < os.stat(remote + "notes").st_size:
    time.sleep(0.01)
os.ftruncate(notes, 0)
os.pwrite(notes, b"ONE", 0)`)
			f.WaitForTree(variant.expected)
		})
	}
}

// A handle with O_SYNC uses the page cache, so both reads send the same request.
func TestOverwriteOfAnAppendThatWasReadAheadRetainsIt(t *testing.T) {
	for name, call := range map[string]string{"start": `os.pread(notes, 4, 0)`, "append": `os.read(notes, 4)`} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.RunPython(`
write_file(local + "notes", b"one")
notes = os.open(local + "notes", os.O_RDWR | os.O_SYNC)
os.read(notes, 9)
write_file(remote + "notes", b"+two", os.O_APPEND)
while os.fstat(notes).st_size == 3:
    time.sleep(0.01)
` + call + `
os.pwrite(notes, b"!two", 3)
os.pwrite(notes, b"T", 4)`)
			f.WaitForTree(e2e.Tree{"notes": "one!Two"})
			f.RequireRetainedCopies(e2e.RetainedCopies{"notes": {"one+two"}})
		})
	}
}

func TestWriteAfterFstatKeepsTheAppendUnderIt(t *testing.T) {
	const lockPIDFile = `fcntl.flock(os.open(local + "pid", os.O_RDWR), fcntl.LOCK_EX); `
	const openQueue, write = `queue = os.open(local + "queue", os.O_RDWR); `, `os.write(queue, b"W")`
	for name, variant := range map[string]struct {
		initial, before, appended, after string
		expected                         e2e.Tree
	}{
		"older lock": {
			"a", lockPIDFile + openQueue + `os.read(queue, 9)`, "BB", write, e2e.Tree{"queue": "aBB", "queue.conflict": "aWB"},
		},
		"hole under a lock": {"a", lockPIDFile + openQueue + `os.read(queue, 9)`, `\0B`, write, e2e.Tree{"queue": "aWB"}},
		"empty read": {
			"", openQueue + `os.read(queue, 9)`, "BB", write, e2e.Tree{"queue": "BB", "queue.conflict": "WB"},
		},
		"empty read, emptied": {
			"", openQueue + `os.read(queue, 9)`, "BB", `os.ftruncate(queue, 0); ` + write,
			e2e.Tree{"queue": "BB", "queue.conflict": "W"},
		},
		"seek to the end": {
			"a", openQueue + `os.lseek(queue, 0, os.SEEK_END)`, "BB", write, e2e.Tree{"queue": "aBB", "queue.conflict": "aWB"},
		},
		"never read, hole":    {"", openQueue, `\0B`, write, e2e.Tree{"queue": "WB"}},
		"never read, emptied": {"", openQueue, "BB", `os.ftruncate(queue, 0); ` + write, e2e.Tree{"queue": "W"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.RunPython(`
write_file(local + "pid", b"")
write_file(remote + "queue", b"` + variant.initial + `")
` + variant.before + `
write_file(remote + "queue", b"` + variant.appended + `", os.O_APPEND)
while os.fstat(queue).st_size < 2:
    time.sleep(0.01)
` + variant.after + `
` + e2e.FormatEditSave("os.close(queue)", variant.expected) + `
os.unlink(local + "pid")`)
			f.WaitForTree(variant.expected)
		})
	}
}

func TestOwnAppendIsNoReadOfTheAppendBeforeIt(t *testing.T) {
	const appendOther = `write_file(remote + "journal", b"+other", os.O_APPEND); `
	const appendOwn, appendByPath = `os.write(journal, b"+own"); os.fsync(journal); `,
		`write_file(local + "journal", b"+own", os.O_APPEND); `
	const openAppender, useAppender = `appender = os.open(local + "journal", os.O_WRONLY | os.O_APPEND); `,
		`os.write(appender, b"+own"); os.close(appender); `
	kept, replaced := e2e.Tree{"journal": "old+other+own", "journal.conflict": "new"}, e2e.Tree{"journal": "new"}
	for name, variant := range map[string]struct {
		calls    string
		expected e2e.Tree
	}{
		"merge": {appendOther + appendOwn, kept},
		"two merges": {
			appendOther + appendOwn + appendOther + appendOwn + `os.pread(journal, 99, 13); `,
			e2e.Tree{"journal": "old+other+own+other+own", "journal.conflict": "new"},
		},
		"merge with a rewrite": {
			`write_file(remote + "journal", b"other"); ` + appendOwn,
			e2e.Tree{"journal": "other+own", "journal.conflict": "new"},
		},
		"another handle":          {appendOther + appendByPath, kept},
		"merge of another handle": {openAppender + appendOther + useAppender, kept},
		"read of the append":      {appendOther + appendOwn + `os.pread(journal, 6, 3); `, replaced},
		"read by path":            {appendOther + `read_file(local + "journal"); ` + appendOwn, replaced},
		"lock":                    {appendOther + appendOwn + `fcntl.flock(journal, fcntl.LOCK_EX); `, replaced},
		"only own appends":        {appendOwn + appendByPath + openAppender + appendOwn + useAppender + appendOwn, replaced},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.RunPython(`
write_file(local + "journal", b"old")
journal = os.open(local + "journal", os.O_RDWR | os.O_APPEND)
os.pread(journal, 9, 0)
` + variant.calls + `os.ftruncate(journal, 0); os.write(journal, b"new")`)
			f.WaitForTree(variant.expected)
		})
	}
}

func TestReadOfOwnAppendIsNoReadOfThePut(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	editor := f.StartProcess(0)
	f.ImportObject("doc", "base")
	editor.RequireContent("doc", "base")
	f.ImportObject("doc", "object")
	appender := editor.StartWrite("doc", os.O_RDWR|os.O_APPEND, "+own")
	require.NoError(t, appender.Sync())
	_, err := appender.ReadRange(6, 4)
	require.NoError(t, errors.Join(err, appender.Close(), editor.WriteFile("doc", []byte("edit"))))
	f.WaitForTree(e2e.Tree{"doc": "edit", "doc.conflict": "object"})
}
