package contract

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// removalCase is a Python program that removes or replaces a file, with all that remains of it.
type removalCase struct {
	program  string
	files    e2e.Tree
	retained e2e.RetainedCopies
}

// runRemovalCases runs each program after prelude while the store holds its exports, so that no version has its saves.
func runRemovalCases(t *testing.T, prelude string, cases map[string]removalCase) {
	cluster := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease}).Cluster
	for name, variant := range cases {
		t.Run(name, func(t *testing.T) {
			f := e2e.NewFixture(t, cluster)
			f.RunTool("sync", f.Directory)
			releaseExports := f.HoldExports("")
			f.RunPython(shellPrelude + prelude + "\n" + variant.program)
			releaseExports()
			f.WaitForTree(variant.files)
			f.RequireRetainedCopies(variant.retained)
		})
	}
}

const shellPrelude = `
import subprocess
def run_shell(script):
    subprocess.run(["bash", "-ec", script], cwd=local, check=True, stdout=subprocess.DEVNULL)
`

// tableWriterPrelude saves "old" in a table. Another process serves write_table and save_table.
const tableWriterPrelude = `
def serve_requests():
    table = os.open(local + "table", os.O_WRONLY)
    os.close(request_pipe[1])
    while request := os.read(request_pipe[0], 1):
        os.write(table, b"new") if request == b"w" else os.fsync(table)
        os.write(reply_pipe[1], b".")

def call_writer(request):
    os.write(request_pipe[1], request)
    os.read(reply_pipe[0], 1)

def open_table():
    reader = open(local + "table", "rb", 0)
    write_file(local + "copy", reader.read())
    return reader

write_table, save_table = lambda: call_writer(b"w"), lambda: call_writer(b"s")
copy_table = lambda: open_table().close()
unlink_table = lambda: os.unlink(local + "table")
replace_table = lambda: os.rename(local + "copy", local + "table")
write_file(local + "table", b"old")
request_pipe, reply_pipe = os.pipe(), os.pipe()
start_process(serve_requests)
os.close(reply_pipe[1])
`

func TestRenameOverASaveThatItsSourceLacksRetainsIt(t *testing.T) {
	old, retained := e2e.Tree{"table": "old"}, e2e.RetainedCopies{"table": {"new"}}
	runRemovalCases(t, tableWriterPrelude, map[string]removalCase{
		"by the reader": {`write_table(); copy_table(); save_table(); replace_table()`, old, retained},
		"by another process": {
			`write_table(); run_shell("cp table copy"); save_table(); run_shell("cat table; mv copy table")`,
			old, retained,
		},
		"write after the open": {
			`r = open_table(); write_table(); save_table(); r.close(); replace_table()`,
			old, retained,
		},
		"write after the close": {`copy_table(); write_table(); save_table(); replace_table()`, old, retained},
		"save after the rename": {`copy_table(); write_table(); replace_table(); save_table()`, old, retained},
		"open without a read": {
			`write_table(); copy_table(); save_table(); open(local + "table").close(); replace_table()`,
			old, retained,
		},
		"truncation by a reader": {
			`write_table(); copy_table(); save_table(); os.truncate(local + "table", 0); replace_table()`,
			old, retained,
		},
		"read of a writable handle": {`write_table(); write_file(local + "copy", open(local + "table", "r+b", 0).read())
save_table(); replace_table()`, old, retained},
		"locked mark by the reader": {
			`write_table(); copy_table(); save_table(); mark = os.open(local + "table", os.O_WRONLY)
fcntl.lockf(mark, fcntl.LOCK_EX, 1); os.write(mark, b"N"); os.close(mark); replace_table()`,
			old, e2e.RetainedCopies{"table": {"New"}},
		},
		"unlink of a backup": {
			`write_table(); copy_table(); save_table(); run_shell("mv table old; mv copy table; rm old")`,
			old, e2e.RetainedCopies{"old": {"new"}},
		},
		"read again": {
			`write_table(); copy_table(); save_table(); copy_table(); replace_table()`,
			e2e.Tree{"table": "new"}, nil,
		},
		"read by sed": {`write_table(); save_table(); run_shell("sed -i s/new/x/ table")`, e2e.Tree{"table": "x"}, nil},
	})
}

func TestUnlinkOrTruncationOfAnUnreadSaveRetainsIt(t *testing.T) {
	const copyBeforeSave = `write_table(); copy_table(); save_table(); `
	old, retained := e2e.Tree{"copy": "old"}, e2e.RetainedCopies{"table": {"new"}}
	runRemovalCases(t, tableWriterPrelude, map[string]removalCase{
		"by the reader":       {copyBeforeSave + `unlink_table()`, old, retained},
		"by another process":  {copyBeforeSave + `run_shell("cat table; rm table")`, old, retained},
		"truncation":          {copyBeforeSave + `run_shell(": > table")`, e2e.Tree{"copy": "old", "table": ""}, retained},
		"save after the open": {`r = open_table(); write_table(); save_table(); unlink_table()`, old, retained},
		"cached read after the write": {`reader = open(local + "table", "rb", 0); write_table()
write_file(local + "copy", reader.read(3)); save_table(); unlink_table()`, old, retained},
		"lock of the parent": {
			`write_table(); r = open_table(); save_table(); fcntl.flock(r, fcntl.LOCK_EX); run_shell("rm table")`,
			old, retained,
		},
		"read again": {copyBeforeSave + `copy_table(); unlink_table()`, e2e.Tree{"copy": "new"}, nil},
		"lock after a read": {
			`write_table(); r = open_table(); save_table(); fcntl.flock(r, fcntl.LOCK_EX); unlink_table()`,
			old, retained,
		},
		"lock without a read": {`write_table(); lock = os.open(local + "table", os.O_WRONLY); save_table()
fcntl.flock(lock, fcntl.LOCK_EX); unlink_table()`, e2e.Tree{}, nil},
	})
}

func TestWriterThatCopiesAndRemovesItsOpenFileRetainsItsWrites(t *testing.T) {
	const prelude = `
copy_report = lambda: write_file(local + "archive", read_file(local + "report"))
unlink_report = lambda: os.unlink(local + "report")
write_file(local + "report", b"old")
report = os.open(local + "report", os.O_WRONLY | os.O_TRUNC)
os.write(report, b"new")`
	old, retained := e2e.Tree{"archive": "old"}, e2e.RetainedCopies{"report": {"new"}}
	runRemovalCases(t, prelude, map[string]removalCase{
		"itself": {`copy_report(); unlink_report(); os.close(report)`, old, retained},
		"child": {
			`subprocess.run(["cp", "report", "archive"], cwd=local, check=True); unlink_report(); os.close(report)`,
			old, retained,
		},
		"closed": {`copy_report(); os.close(report); unlink_report()`, old, retained},
		"saved twice": {`copy_report(); os.fsync(report); os.write(report, b"er"); os.close(report); unlink_report()`,
			old, e2e.RetainedCopies{"report": {"newer"}}},
		"read again": {`copy_report(); os.close(report); copy_report(); unlink_report()`, e2e.Tree{"archive": "new"}, nil},
		"saved first": {
			`os.fsync(report); copy_report(); unlink_report(); os.close(report)`,
			e2e.Tree{"archive": "new"}, nil,
		},
		"unsaved":     {`unlink_report(); os.write(report, b"er"); os.close(report)`, e2e.Tree{}, nil},
		"saved alone": {`os.close(report); unlink_report()`, e2e.Tree{}, nil},
	})
}

func TestArchiverOnAnotherHostRetainsTheSaveThatItLacks(t *testing.T) {
	const prelude = `
def start_scan(flags=0):
    descriptor = os.open(remote + "scan", os.O_WRONLY | os.O_CREAT | flags)
    os.write(descriptor, b"new")
    return descriptor`
	const oldScan = `write_file(remote + "scan", b"old"); `
	const emptyRead = `scan = start_scan(); reader = os.open(local + "scan", os.O_RDONLY)
os.sendfile(os.memfd_create("archive"), reader, 0, 9); os.close(scan); `
	retained := e2e.RetainedCopies{"scan": {"new"}}
	runRemovalCases(t, prelude, map[string]removalCase{
		"new file": {`scan = start_scan(); run_shell("cp scan archive"); os.close(scan); run_shell("rm scan")`,
			e2e.Tree{"archive": ""}, retained},
		"saved file": {
			oldScan + `scan = start_scan(); run_shell("cp scan archive"); os.close(scan); run_shell("rm scan")`,
			e2e.Tree{"archive": "old"}, retained,
		},
		"size 0 without an open": {
			`scan = start_scan(); os.stat(local + "scan"); os.close(scan); os.unlink(local + "scan")`,
			e2e.Tree{}, retained,
		},
		"unlink by the reader": {
			oldScan + `scan = start_scan(); read_file(local + "scan"); os.close(scan); os.unlink(local + "scan")`,
			e2e.Tree{}, retained,
		},
		"rename of an early copy": {
			oldScan + `scan = start_scan(); run_shell("cp scan copy"); os.close(scan); run_shell("mv copy scan")`,
			e2e.Tree{"scan": "old"}, retained,
		},
		"append": {oldScan + `read_file(local + "scan"); os.close(start_scan(os.O_APPEND)); os.unlink(local + "scan")`,
			e2e.Tree{}, e2e.RetainedCopies{"scan": {"oldnew"}}},
		"empty sendfile": {emptyRead + `os.unlink(local + "scan")`, e2e.Tree{}, retained},
		"empty sendfile and a lock": {
			emptyRead + `fcntl.flock(reader, fcntl.LOCK_EX); os.unlink(local + "scan")`,
			e2e.Tree{}, retained,
		},
		"read again": {
			`scan = start_scan(); read_file(local + "scan"); os.close(scan); read_file(local + "scan")
os.unlink(local + "scan")`,
			e2e.Tree{}, nil,
		},
	})
}

func TestLogRotationRetainsTheLinesThatItsArchiveLacks(t *testing.T) {
	const prelude = `
def append_line(line):
    os.write(log, line)
    os.fsync(log)

log = os.open(remote + "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
append_line(b"1")
append_line(b"2")
os.rename(local + "log", local + "old")`
	const copyLog, unlinkLog = `write_file(local + "archive", read_file(local + "old")); `, `os.unlink(local + "old")`
	archive, retained := e2e.Tree{"archive": "12"}, e2e.RetainedCopies{"old": {"123"}}
	runRemovalCases(t, prelude, map[string]removalCase{
		"size from stat": {`size = os.stat(local + "old").st_size; append_line(b"3")
write_file(local + "archive", open(local + "old", "rb").read(size)); ` + unlinkLog, archive, retained},
		"second reader": {copyLog + `append_line(b"3"); run_shell("cat old"); ` + unlinkLog, archive, retained},
		"own line last": {copyLog + `append_line(b"3"); write_file(local + "old", b"4", os.O_APPEND); ` + unlinkLog,
			archive, e2e.RetainedCopies{"old": {"1234"}}},
		"line after the removal": {copyLog + unlinkLog + `; append_line(b"3")`,
			e2e.Tree{"archive": "12", "log.conflict": "3"}, e2e.RetainedCopies{"old": {"12"}}},
	})
}

func TestLogRotationWhoseHostLosesItsLeaseRetainsTheLineThatItsArchiveLacks(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.RunTool("sync", f.Directory)
	releaseExports := f.HoldExports("")
	f.Hosts[0].RunScript("printf 0 > log")
	log, rotator := f.Hosts[1].OpenFile("log", e2e.AppendFlags), f.StartProcess(0)
	require.NoError(t, rotator.Rename("log", "rotated"))
	rotator.RequireContent("rotated", "0")
	require.NoError(t, errors.Join(log.WriteAll([]byte("1")), log.Close()))
	f.ExpireLease(func() {})
	require.NoError(t, rotator.Unlink("rotated"))
	releaseExports()
	f.WaitForTree(e2e.Tree{})
	f.RequireRetainedCopies(e2e.RetainedCopies{"rotated": {"01"}})
}

func TestSaveOfAFileThatAnotherProcessHasRemovedIsRetained(t *testing.T) {
	const prelude = `
def save_bytes(content):
    os.write(log, content)
    os.fsync(log)

def open_log(flags=0, name="log"):
    return os.open(local + name, os.O_RDWR | os.O_CREAT | flags)`
	runRemovalCases(t, prelude, map[string]removalCase{
		"appends": {
			`log = open_log(os.O_APPEND); save_bytes(b"0"); run_shell("mv log old; cp old archive"); save_bytes(b"1")
run_shell("rm old"); save_bytes(b"2"); save_bytes(b"3")`,
			e2e.Tree{"archive": "0"}, e2e.RetainedCopies{"old": {"01", "2", "3"}},
		},
		"writes": {
			`log = open_log(); save_bytes(b"start "); run_shell("sed -i s/start/begin/ log"); save_bytes(b"payment")
save_bytes(b" end"); os.pwrite(log, b"S", 0); os.close(log)`,
			e2e.Tree{"log": "begin "}, e2e.RetainedCopies{"log": {"start payment", " end", "Start payment end"}},
		},
		"last close": {
			`log = open_log(); run_shell("rm log"); os.write(log, b"line")`,
			e2e.Tree{}, e2e.RetainedCopies{"log": {"line"}},
		},
		"large": {
			`log = open_log(); run_shell("rm log"); save_bytes(b"a" * 5000000); os.pwrite(log, b"b", 0)
os.fsync(log)`,
			e2e.Tree{}, e2e.RetainedCopies{"log": {strings.Repeat("a", 5000000), "b" + strings.Repeat("a", 4999999)}},
		},
		"mapping": {
			`log = open_log(); save_bytes(b"aaaa"); mapping = mmap.mmap(log, 4); run_shell("cp log archive; rm log")
mapping[:3] = b"QQQ"; mapping.flush()`,
			e2e.Tree{"archive": "aaaa"}, e2e.RetainedCopies{"log": {"aaaa", "QQQa"}},
		},
		"never-saved mapping": {`archiver = subprocess.Popen(["sh", "-ec", "read line; cp log archive; rm log"],
    cwd=local, stdin=subprocess.PIPE)  # It starts first, because its execve would write the pages back.
log = open_log(); os.ftruncate(log, 4); mapping = mmap.mmap(log, 4); mapping[:3] = b"QQQ"
archiver.communicate(b"\n"); mapping.flush()`, e2e.Tree{"archive": "QQQ\x00"}, e2e.RetainedCopies{"log": {"QQQ\x00"}}},
		"appender of an empty log": {`log = open_log(os.O_APPEND); write_file(remote + "log", b"0", os.O_APPEND)
run_shell("mv log old; cp old archive"); save_bytes(b"1"); run_shell("rm old"); save_bytes(b"2")`,
			e2e.Tree{"archive": "0"}, e2e.RetainedCopies{"old": {"01", "2"}}},
		"shared with a reader": {`run_shell("exec 3> log 4< log; rm log; printf line >&3; cat <&4 > archive")`,
			e2e.Tree{"archive": "line"}, e2e.RetainedCopies{"log": {"line"}}},
		"removed by the writer": {
			`log = open_log(); os.unlink(local + "log"); save_bytes(b"scratch"); os.close(log)`,
			e2e.Tree{}, nil,
		},
	})
}

func TestSaveInARemovedDirectoryIsRetainedPrivately(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.Hosts[0].RunScript("mkdir logs")
	log := f.Hosts[0].StartWrite("logs/log", os.O_WRONLY|os.O_CREATE, "line")
	f.Hosts[0].RunScript("rm -r logs")
	require.NoError(t, log.Close())
	f.WaitForTree(e2e.Tree{})
	f.RunTool("sync", "/")
	require.Equal(t, "600 line",
		f.Hosts[0].RunScript("mkdir logs; cd logs/.duplexfs-versions/log; echo $(stat -c %a *) $(cat *)"))
}

func TestChildThatOnlyInheritsADescriptorHasNotReadThePut(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("doc", "object")
	f.RunPython(shellPrelude + `reader = open(local + "doc"); run_shell("printf edit > doc")`)
	f.WaitForTree(e2e.Tree{"doc": "edit"})
	f.RequireRetainedCopies(e2e.RetainedCopies{"doc": {"object"}})
}

func TestWriterOfEmptyFileIsNotMixedWithUnreadSave(t *testing.T) {
	const lockOther, lockFile = "fcntl.flock(lock, fcntl.LOCK_SH); ", "fcntl.flock(doc, fcntl.LOCK_EX); "
	both := e2e.Tree{"doc": "AAAA", "doc.conflict": "bb"}
	for name, variant := range map[string]struct {
		calls    string
		expected e2e.Tree
	}{
		"other-lock": {lockOther + `os.write(doc, b"bb")`, both},
		"own-lock":   {lockFile + `os.write(doc, b"bb")`, both},
		"seek":       {`wait_for_size(); os.pwrite(doc, b"bb", 0)`, both},
		"preallocation": {
			`wait_for_size(); os.ftruncate(doc, 5); os.pwrite(doc, b"bb", 0)`,
			e2e.Tree{"doc": "AAAA", "doc.conflict": "bb\x00\x00\x00"},
		},
		"header-last": {
			`wait_for_size(); os.pwrite(doc, b"b", 4); os.pwrite(doc, b"bbbb", 0)`,
			e2e.Tree{"doc": "AAAA", "doc.conflict": "bbbbb"},
		},
		"replacement": {lockFile + `os.write(doc, b"bb"); os.write(doc, b"bb")`, e2e.Tree{"doc": "bbbb"}},
		"extension":   {lockFile + `os.pwrite(doc, b"bb", 4)`, e2e.Tree{"doc": "AAAAbb"}},
		"no-advance":  {lockOther + `os.pwrite(doc, b"b", 1)`, e2e.Tree{"doc": "AAAA", "doc.conflict": "\x00b"}},
		"edit":        {lockFile + `os.read(doc, 4); os.pwrite(doc, b"bb", 0)`, e2e.Tree{"doc": "bbAA"}},
	} {
		for origin, preparation := range map[string]string{"created": "", "truncated": `write_file(remote + "doc", b"")`} {
			t.Run(origin+"-"+name, func(t *testing.T) {
				f := e2e.UseSharedCluster(t)
				f.RunPython(preparation + `
def wait_for_size():
    while os.lseek(doc, 0, os.SEEK_END) != 4:
        time.sleep(0.01)

lock, doc = (os.open(local + name, os.O_RDWR | os.O_CREAT | os.O_TRUNC) for name in ("lock", "doc"))
write_file(remote + "doc", b"AAAA")
` + variant.calls + `
os.close(doc)
os.unlink(local + "lock")`)
				f.WaitForTree(variant.expected)
			})
		}
	}
}

func TestLockOfCreatorKeepsUnreadPut(t *testing.T) {
	for _, content := range []string{"ff", "longer than the object"} {
		t.Run(content, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			file := f.Hosts[0].OpenFile("doc", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
			f.ImportObject("doc", "object")
			require.NoError(t, errors.Join(file.Lock(e2e.ExclusiveFlock), file.WriteRange(0, []byte(content)), file.Close()))
			f.WaitForTree(e2e.Tree{"doc": "object", "doc.conflict": content})
		})
	}
}

func TestOpenWithoutAReadExcusesNoRemoval(t *testing.T) {
	runRemovalCases(t, `write_file(remote + "doc", b"saved")`, map[string]removalCase{
		"open": {
			`os.open(local + "doc", os.O_RDONLY); os.unlink(local + "doc")`, e2e.Tree{}, e2e.RetainedCopies{"doc": {"saved"}},
		},
	})
}

func TestOpenWithoutAReadExcusesNoReplacementOfAPut(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	for _, key := range []string{"opened", "read"} {
		f.PutObject(key, "object")
	}
	f.WaitForOutput(f.Hosts[0], "stat -c %s opened read", "6\n6")
	f.RunPython(`
os.open(local + "opened", os.O_RDONLY)
os.read(os.open(local + "read", os.O_RDONLY), 6)
for name in "opened", "read":
    write_file(local + name, b"file")`)
	f.WaitForTree(e2e.Tree{"opened": "file", "read": "file"})
	f.RequireRetainedCopies(e2e.RetainedCopies{"opened": {"object"}})
}
