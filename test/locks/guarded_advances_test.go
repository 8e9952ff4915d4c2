package locks

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// guardedTable has the files index, other and table. update_table changes table on the other host, in its own process.
const guardedTable = `
import subprocess

def update_table(content, flags=0, lock="index", mode=fcntl.LOCK_EX, directory=remote):
    def run_update():
        if lock:
            locked = os.open(directory + lock, os.O_RDWR)
            fcntl.lockf(locked, mode)
        write_file(directory + "table", content, flags)
    join_processes([start_process(run_update)])

def read_locked(descriptor):
    fcntl.lockf(index, fcntl.LOCK_SH)
    fcntl.flock(index, fcntl.LOCK_SH)
    content = os.pread(descriptor, 99, 0)
    fcntl.flock(index, fcntl.LOCK_UN)
    fcntl.lockf(index, fcntl.LOCK_UN)
    return content

for name in ("index", "other"):
    write_file(local + name, b"")
write_file(local + "table", b"old.")
index = os.open(local + "index", os.O_RDWR)
`

func TestLockOnAnotherFileAdvancesAHandleThatHasRead(t *testing.T) {
	const editInShell = `dd of=table conv=notrunc status=none <<< NEW`
	runShell := func(script string) string {
		return `subprocess.run(["bash", "-c", """` + script + `"""], cwd=remote, check=True)`
	}
	for name, variant := range map[string]struct{ update, readOnly, writable string }{
		"edit under the lock":      {`update_table(b"NEW")`, "NEW.", "NEW."},
		"edit on the same host":    {`update_table(b"NEW", directory=local)`, "NEW.", "NEW."},
		"edit and append":          {`update_table(b"NEW"); update_table(b"+", os.O_APPEND)`, "NEW.+", "NEW.+"},
		"child of flock(1)":        {runShell(`flock index ` + editInShell), `NEW\n`, `NEW\n`},
		"shell that has the flock": {runShell(`exec 9< index; flock 9; ` + editInShell + `; true`), `NEW\n`, `NEW\n`},
		"daemon that has inherited it": {
			runShell(`exec 9< index; flock 9; (while kill -0 $$ 2>&-; do sleep 0.01; done; ` + editInShell + `) &`),
			`NEW\n`, `NEW\n`,
		},
		"edit under 64 locks": {runShell(`exec 9< index; flock 9; ` +
			`for name in {1..63}; do exec {descriptor}> $name; flock $descriptor; done; ` + editInShell + `; true`),
			`NEW\n`, `NEW\n`,
		},
		"edit and unlocked append": {`update_table(b"NEW"); update_table(b"+", os.O_APPEND, None)`, "NEW.+", "NEW.+"},
		"unlocked append and edit": {`update_table(b"+", os.O_APPEND, None); update_table(b"NEW")`, "NEW.+", "NEW.+"},
		"edit without a lock":      {`update_table(b"NEW", lock=None)`, "old.", "NEW."},
		"edit under a shared lock": {`update_table(b"NEW", mode=fcntl.LOCK_SH)`, "old.", "NEW."},
		"edit under another lock":  {`update_table(b"NEW", lock="other")`, "old.", "NEW."},
		"one of two under the lock": {
			`update_table(b"NEW", lock=None); update_table(b"F")`, "old.", "FEW.",
		},
		"rewrite under the lock":     {`update_table(b"NEW", os.O_TRUNC)`, "old.", "NEW"},
		"rewrite without a lock":     {`update_table(b"NEW", os.O_TRUNC, lock=None)`, "old.", "old."},
		"rewrite under another lock": {`update_table(b"NEW", os.O_TRUNC, lock="other")`, "old.", "old."},
		"rewrite through a reopen":   {runShell(`sh -c 'printf NEW > /dev/stdout' 1<> table`), "old.", "old."},
		"edit after such a rewrite": {
			`update_table(b"NEW", os.O_TRUNC, lock=None); update_table(b"F")`, "old.", "old.",
		},
	} {
		t.Run(name, func(t *testing.T) {
			e2e.UseSharedCluster(t).RunPython(guardedTable + `
reader, writer = os.open(local + "table", os.O_RDONLY), os.open(local + "table", os.O_RDWR)
require_equal([read_locked(reader), read_locked(writer)], [b"old."] * 2)
` + variant.update + `
require_equal(os.pread(reader, 4, 0), b"old.")  # Without a lock it can follow only an append.
require_equal(read_locked(reader), b"` + variant.readOnly + `")
require_equal(os.fstat(reader).st_size, len(b"` + variant.readOnly + `"))
require_equal(read_locked(writer), b"` + variant.writable + `")`)
		})
	}
}

func TestLockThatASaveCouldNotRecordGivesNoOldContent(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(guardedTable + `
names, size = [str(number) for number in range(65)], 300_000
for name in names:
    write_file(remote + name, b"")
write_file(local + "table", b"o" * size)

def update_under_all_locks():
    for name in names:
        fcntl.flock(os.open(remote + name, os.O_RDWR), fcntl.LOCK_EX)
    write_file(remote + "table", b"NEW", 0)

def read_under_lock(name):
    reader = os.open(local + "table", os.O_RDONLY)
    require_equal(os.pread(reader, 4, 0), b"oooo")
    os.write(ready[1], b".")
    os.read(updated[0], 1)
    fcntl.flock(os.open(local + name, os.O_RDONLY), fcntl.LOCK_SH)
    try:
        require_equal(os.pread(reader, 4, 0), b"NEWo")
    except OSError as error:
        require_equal(error.errno, errno.EIO)
        os.write(ready[1], b"!")
        require_equal(read_file(local + "table")[:4], b"NEWo")

ready, updated = os.pipe(), os.pipe()
readers = [start_process(read_under_lock, name) for name in names]
for name in names:
    os.read(ready[0], 1)
join_processes([start_process(update_under_all_locks)])
os.write(updated[1], b"." * len(names))
join_processes(readers)
require_equal(os.read(ready[0], 99), b"!")`)
}

func TestNewestLockOfAWriterWithManyOthersAdvancesAReader(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(guardedTable + `
reader = os.open(local + "table", os.O_RDONLY)
require_equal(read_locked(reader), b"old.")
for number in range(300):
    fcntl.flock(os.open(f"{remote}{number}", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
for content in b"one.", b"two.", b"six.", b"ten.":
    with open(remote + "index") as locked:
        fcntl.flock(locked, fcntl.LOCK_EX)
        write_file(remote + "table", content, 0)
    require_equal(read_locked(reader), content)`)
}

func TestLockAdvancesAReaderThatHasManyOtherLocks(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(guardedTable + `
for number in range(200):
    fcntl.flock(os.open(f"{local}{number}", os.O_RDWR | os.O_CREAT), fcntl.LOCK_SH)
reader = os.open(local + "table", os.O_RDONLY)
for content in b"one.", b"two.", b"six.", b"ten.":
    update_table(content)
    require_equal(read_locked(reader), content)`)
}

func TestInheritedLockGuardsAnEditAmongOtherDaemonsOfASubreaper(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(guardedTable + `
import ctypes
PR_SET_CHILD_SUBREAPER = 36
assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0
def start_daemon(lock, command):
    script = f"exec 9>> {lock} 8<&0; flock 9; (read <&8; {command}) &"
    opener = subprocess.Popen(["bash", "-c", script], cwd=remote, stdin=subprocess.PIPE)
    require_equal(opener.wait(), 0)
    return opener.stdin

reader = os.open(local + "table", os.O_RDONLY)
require_equal(read_locked(reader), b"old.")
bystanders = [start_daemon(f"lock{number}", "true") for number in range(16)]
for content in ("one.", "two."):
    start_daemon("index", f"printf {content} | dd of=table conv=notrunc status=none").close()
    require_equal(read_locked(reader), content.encode())`)
}

func TestLockOnAnotherFileAdvancesAReadOnlyMapping(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(guardedTable + `
mapping = mmap.mmap(os.open(local + "table", os.O_RDONLY), 0, prot=mmap.PROT_READ)
require_equal(mapping[:], b"old.")
update_table(b"NEW")
require_equal(mapping[:], b"old.")
fcntl.flock(index, fcntl.LOCK_SH)
require_equal(mapping[:], b"NEW.")`)
}

func TestLockAdvancesOnlyTheReadOnlyHandlesThatItsProcessHas(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(guardedTable + `
def read_in_child():
    os.close(private)
    require_equal(read_locked(inherited), b"NEW.")

inherited, private = (os.open(local + "table", os.O_RDONLY) for _ in range(2))
require_equal([os.pread(descriptor, 9, 0) for descriptor in (inherited, private)], [b"old."] * 2)
update_table(b"NEW")
join_processes([start_process(read_in_child)])
require_equal(os.pread(private, 9, 0), b"old.")`)
}

func TestLockOnAnotherFileAdvancesOnlyAnUnreadHandleAcrossAPut(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("table", "old")
	lock := f.Hosts[0].OpenFile("lock", os.O_RDWR|os.O_CREATE)
	reader, writer := f.Hosts[0].OpenFile("table", os.O_RDONLY), f.Hosts[0].OpenFile("table", os.O_RDWR)
	unread := f.Hosts[0].OpenFile("table", os.O_RDWR)
	e2e.RequireHandleContent(t, reader, "old")
	e2e.RequireHandleContent(t, writer, "old")
	f.ImportObject("table", "object")
	require.NoError(t, lock.Lock(e2e.ExclusiveFlock))
	e2e.RequireHandleContent(t, reader, "old")
	e2e.RequireHandleContent(t, writer, "old")
	e2e.RequireHandleContent(t, unread, "object")
	require.NoError(t, errors.Join(writer.WriteRange(0, []byte("W")), lock.Unlock(e2e.ExclusiveFlock)))
	f.WaitForTree(e2e.Tree{"table": "object", "table.conflict": "Wld", "lock": ""})
}

func TestCopyInPlaceDoesNotEndTheAdvancesUnderAnotherFilesLock(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("table", "old")
	lock := f.Hosts[0].OpenFile("lock", os.O_RDWR|os.O_CREATE)
	reader := f.Hosts[0].OpenFile("table", os.O_RDONLY)
	e2e.RequireHandleContent(t, reader, "old")
	f.Hosts[1].RunScript("printf N | flock lock dd of=table conv=notrunc status=none")
	f.WaitForObject("table", "Nld")
	f.CopyInPlace("table")
	require.NoError(t, lock.Lock(e2e.ExclusiveFlock))
	e2e.RequireHandleContent(t, reader, "Nld")
}

func TestLockOnAnotherFileDoesNotAdvanceARewrite(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(guardedTable + `
write_file(local + "table", b"")
rewriter = os.open(local + "table", os.O_RDWR | os.O_TRUNC)
os.pwrite(rewriter, b"B", 2)
update_table(b"A")
require_equal(read_locked(rewriter), b"\0\0B")
os.close(rewriter)`)
	f.WaitForTree(e2e.Tree{"table": "A", "table.conflict": "\x00\x00B", "index": "", "other": ""})
}
