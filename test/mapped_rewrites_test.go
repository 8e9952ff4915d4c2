package test

import (
	"strings"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// mappedRewrites lets two hosts rewrite doc from one revision, each under a lock on a file of its own.
const mappedRewrites = `
def race_rewrites(first, second, lock_length):
    write_file(local + "doc", b"A" * len(first))
    barrier = threading.Barrier(2)
    def rewrite_document(directory, name, content):
        lock = os.open(directory + name, os.O_RDWR | os.O_CREAT)
        fcntl.lockf(lock, fcntl.LOCK_EX, lock_length)
        mapping = mmap.mmap(os.open(directory + "doc", os.O_RDWR), 0)
        mapping[:] = content
        for turn in ("first", "second"):
            barrier.wait()
            if turn == name:
                mapping.flush()
        os.unlink(directory + name)
    run_threads(lambda: rewrite_document(local, "first", first), lambda: rewrite_document(remote, "second", second))
`

func TestMappedRewritesUnderUnrelatedLocksAreNotMixed(t *testing.T) {
	unchangedPages := strings.Repeat("A", 1<<16)
	for name, contents := range map[string][2]string{
		"interleaved":     {"BABA", "ACAC"},
		"adjacent":        {"BBAA", "AACC"},
		"different-pages": {"B" + unchangedPages, unchangedPages + "C"},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			call := `race_rewrites(b"` + contents[0] + `", b"` + contents[1] + `", 0)`
			f.runPython(mappedRewrites + strings.ReplaceAll(call, unchangedPages, `" + b"A" * 65536 + b"`))
			f.waitForTree(tree{"doc": contents[0], "doc.conflict": contents[1]})
		})
	}
}

// The mount receives the same pages as from the holders of two adjacent records, whose saves must merge.
func TestKnownBugMappedRewritesUnderUnrelatedRecordLocksAreMixed(t *testing.T) {
	devclustertest.ExpectViolation(t, "calls/01", useSharedCluster(t).findViolation("BBAA", mappedRewrites+`
race_rewrites(b"BBAA", b"AACC", 1)
print(read_file(local + "doc").decode())`))
}

func TestMappedStoreMergesWithTheHoldersSecondDescriptor(t *testing.T) {
	for _, locked := range []string{"header", "lock"} {
		t.Run(locked, func(t *testing.T) {
			f := useSharedCluster(t)
			f.runPython(`
write_file(local + "table", b"...")
header, record, lock = (os.open(local + name, os.O_RDWR | os.O_CREAT) for name in ("table", "table", "lock"))
mapping = mmap.mmap(header, 1)
fcntl.flock(` + locked + `, fcntl.LOCK_EX)
mapping[:] = b"H"
os.pwrite(record, b"R", 2)
os.close(record)
mapping.flush()`)
			f.waitForTree(tree{"table": "H.R", "lock": ""})
		})
	}
}
