package fuse

import (
	"strings"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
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
            if turn == name == "first":
                mapping.flush()
            elif turn == name:
                require_eio(mapping.flush)
        os.unlink(directory + name)
    run_threads(lambda: rewrite_document(local, "first", first), lambda: rewrite_document(remote, "second", second))
`

func TestMappedRewritesUnderUnrelatedLocksAreNotMixed(t *testing.T) {
	unchangedPages := strings.Repeat("A", 1<<16)
	for name, contents := range map[string][2]string{
		"interleaved":     {"BABA", "ACAC"},
		"many-ranges":     {strings.Repeat("BA", 600), strings.Repeat("AC", 600)},
		"adjacent":        {"BBAA", "AACC"},
		"different-pages": {"B" + unchangedPages, unchangedPages + "C"},
	} {
		for lockName, lockLength := range map[string]string{"whole-file": "0", "record": "1"} {
			t.Run(name+"/"+lockName, func(t *testing.T) {
				f := e2e.UseSharedCluster(t)
				call := `race_rewrites(b"` + contents[0] + `", b"` + contents[1] + `", ` + lockLength + `)`
				f.RunPython(mappedRewrites + strings.ReplaceAll(call, unchangedPages, `" + b"A" * 65536 + b"`))
				f.WaitForTree(e2e.Tree{"doc": contents[0], "doc.conflict": contents[1]})
			})
		}
	}
}

func TestMappedRecordsMergeInOnePageOnlyUnderOneLockFile(t *testing.T) {
	for name, arguments := range map[string]string{
		"one-lock-file": `("index", "index"), 1`, "two-pages": `("first", "second"), 65536`,
	} {
		t.Run(name, func(t *testing.T) {
			e2e.UseSharedCluster(t).RunPython(`
lock_names, distance = ` + arguments + `
write_file(local + "table", b"." * (distance + 1))
barrier = threading.Barrier(2, timeout=120)
def store_record(directory, index):
    lock = os.open(directory + lock_names[index], os.O_RDWR | os.O_CREAT)
    fcntl.lockf(lock, fcntl.LOCK_EX, 1, index)
    fcntl.lockf(os.open(directory + f"own{index}", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX, 1)
    mapping = mmap.mmap(os.open(directory + "table", os.O_RDWR), 0)
    mapping[index * distance] = ord("AB"[index])
    barrier.wait()
    fcntl.lockf(lock, fcntl.LOCK_UN, 1, index)
run_threads(lambda: store_record(local, 0), lambda: store_record(remote, 1))
require_equal(read_file(local + "table"), b"A" + b"." * (distance - 1) + b"B")
require_equal(set(os.listdir(local)), {"table", "own0", "own1", *lock_names})`)
		})
	}
}

func TestMappedStoreMergesWithTheHoldersSecondDescriptor(t *testing.T) {
	for _, locked := range []string{"header", "lock"} {
		t.Run(locked, func(t *testing.T) {
			// Other tests call syncfs on the shared mounts, which would write the page back before the pwrite.
			f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
			f.RunPython(`
write_file(local + "table", b"...")
header, record, lock = (os.open(local + name, os.O_RDWR | os.O_CREAT) for name in ("table", "table", "lock"))
mapping = mmap.mmap(header, 1)
fcntl.flock(` + locked + `, fcntl.LOCK_EX)
mapping[:] = b"H"
os.pwrite(record, b"R", 2)
os.close(record)
mapping.flush()`)
			f.WaitForTree(e2e.Tree{"table": "H.R", "lock": ""})
		})
	}
}
