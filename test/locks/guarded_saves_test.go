package locks

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestUnlockOfAnotherFileSavesOnlyWritesThatItsLockCovers(t *testing.T) {
	const lock, unlock = `fcntl.flock(lock, fcntl.LOCK_EX); `, `fcntl.flock(lock, fcntl.LOCK_UN); `
	const lockOuter, unlockOuter = `fcntl.flock(outer, fcntl.LOCK_EX); `, `fcntl.flock(outer, fcntl.LOCK_UN); `
	const write, writeInThread = `os.write(doc, b"B"); `, `run_threads(lambda: os.write(doc, b"B")); `
	for name, variant := range map[string]struct{ flags, calls, expected string }{
		"all under the lock":           {"0", lock + write + write + unlock, "BBA"},
		"the lock ends by close":       {"0", lock + write + write + `os.close(lock); `, "BBA"},
		"one before the lock":          {"0", write + lock + write + unlock, "AAA"},
		"one before a lock's close":    {"0", write + lock + write + `os.close(lock); `, "AAA"},
		"another thread before":        {"0", writeInThread + lock + write + unlock, "AAA"},
		"another thread under it":      {"0", lock + write + writeInThread + unlock, "AAA"},
		"one under an outer lock":      {"0", lockOuter + write + lock + write + unlock, "AAA"},
		"both under the outer lock":    {"0", lockOuter + write + lock + write + unlock + unlockOuter, "BBA"},
		"the earlier one was saved":    {"0", write + `os.fsync(doc); ` + lock + write + unlock, "BBA"},
		"rewrite":                      {"os.O_TRUNC", lock + write + write + unlock, "AAA"},
		"rewrite after its first save": {"os.O_TRUNC", write + `os.fsync(doc); ` + lock + write + unlock, "BB"},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.RunPython(`
write_file(local + "doc", b"AAA")
lock, outer = (os.open(local + name, os.O_RDWR | os.O_CREAT) for name in ("lock", "outer"))
doc = os.open(local + "doc", os.O_WRONLY | ` + variant.flags + `)
` + variant.calls + `
fcntl.flock(os.open(remote + "lock", os.O_RDONLY), fcntl.LOCK_EX)
require_equal(read_file(remote + "doc"), b"` + variant.expected + `")
os.write(doc, b"B")
os.close(doc)`)
			f.WaitForTree(e2e.Tree{"doc": "BBB", "lock": "", "outer": ""})
		})
	}
}

func TestUnlockOfAnotherFileSavesEachTruncationUnderTheLock(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
for name in ("opened", "truncated"):
    write_file(local + name, b"pay claim 17")
lock = os.open(local + "lock", os.O_RDWR | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX)
os.open(local + "opened", os.O_WRONLY | os.O_TRUNC)
os.ftruncate(os.open(local + "truncated", os.O_WRONLY), 0)
fcntl.flock(lock, fcntl.LOCK_UN)
require_equal([read_file(remote + name) for name in ("opened", "truncated")], [b"", b""])`)
}

func TestUnlockOfTheFileItselfSavesARewrite(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
write_file(local + "doc", b"AAA")
lock = os.open(local + "doc", os.O_RDONLY)
doc = os.open(local + "doc", os.O_WRONLY | os.O_TRUNC)
os.write(doc, b"B")
fcntl.flock(lock, fcntl.LOCK_EX)
os.write(doc, b"B")
fcntl.flock(lock, fcntl.LOCK_UN)
require_equal(read_file(remote + "doc"), b"BB")`)
}

func TestUnlockEndsTheTruncationOfAFileThatWasAlreadyEmpty(t *testing.T) {
	for name, variant := range map[string]struct{ lockName, written string }{
		"its own lock": {"queue", ""}, "another lock": {"lock", ""}, "after a write": {"queue", "X"},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.RunPython(`
def run_locked(directory, change):
    lock = os.open(directory + "` + variant.lockName + `", os.O_RDWR)
    fcntl.lockf(lock, fcntl.LOCK_EX)
    change()
    fcntl.lockf(lock, fcntl.LOCK_UN)

for name in ("queue", "lock"):
    write_file(local + name, b"")
queue = os.open(local + "queue", os.O_RDWR)
run_locked(local, lambda: (os.write(queue, b"` + variant.written + `"), os.ftruncate(queue, 0)))
run_locked(remote, lambda: write_file(remote + "queue", b"AAAA", 0))
run_locked(local, lambda: os.pwrite(queue, b"B", 0))`)
			f.WaitForTree(e2e.Tree{"queue": "BAAA", "lock": ""})
		})
	}
}

func TestAbsentHostKeepsBaseFromAdvanceUnderSidecarLock(t *testing.T) {
	const baseSize = 300_000
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	releaseExports := f.HoldExports("")
	base := e2e.GenerateContent(1, baseSize)
	f.Hosts[1].RunScript("printf first > doc; printf lock > doc.lock")
	file, sidecar := f.Hosts[0].OpenFile("doc", os.O_RDWR), f.Hosts[0].OpenFile("doc.lock", os.O_RDONLY)
	f.Hosts[1].MustWriteFile("doc", base)
	require.NoError(t, sidecar.Lock(e2e.ExclusiveFlock))
	e2e.RequireHandleContent(t, file, base)
	require.NoError(t, errors.Join(sidecar.Unlock(e2e.ExclusiveFlock), file.WriteRange(0, []byte("edit"))))
	f.ExpireLease(func() {
		f.Hosts[1].MustWriteFile("doc", "other")
		releaseExports()
		f.RunTool("drain")
		// This chunk's grace period begins after that of the base.
		f.Hosts[1].MustWriteFile("unheld", e2e.GenerateContent(3, baseSize+3))
		f.Hosts[1].MustWriteFile("unheld", "other")
		f.WaitForCollection(baseSize + 3)
	})
	require.ErrorIs(t, file.Close(), syscall.EIO, "the edit has lost to a file save")
	f.WaitForTree(e2e.Tree{
		"doc": "other", "doc.lock": "lock", "unheld": "other", "doc.conflict": "edit" + base[len("edit"):],
	})
}
