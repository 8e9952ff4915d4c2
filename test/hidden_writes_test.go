package test

import "testing"

func TestWritesThatAReaderCouldNotSeeSurviveTheRemoval(t *testing.T) {
	for name, variant := range map[string]struct {
		script   string
		expected tree
	}{
		"rotated":  {"mv log old; cp old archive; rm old", tree{"archive": "start ", "old.conflict": "start payment"}},
		"copied":   {"cp log archive; rm log", tree{"archive": "start ", "log.conflict": "start payment"}},
		"replaced": {"sed -i s/start/begin/ log", tree{"log": "begin ", "log.conflict": "start payment"}},
		"unread":   {"rm log; touch archive", tree{"archive": ""}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.runPython(`
import subprocess
def write_log():
    log = os.open(local + "log", os.O_WRONLY | os.O_CREAT)
    os.write(log, b"start ")
    os.fsync(log)
    os.write(log, b"payment")
    os.write(ready_pipe[1], b".")
    os.read(resume_pipe[0], 1)
    os.close(log)

ready_pipe, resume_pipe = os.pipe(), os.pipe()
logger = start_process(write_log)
os.read(ready_pipe[0], 1)
try:
    subprocess.run(["sh", "-ec", "` + variant.script + `"], cwd=local, check=True)
finally:
    os.write(resume_pipe[1], b".")
join_processes([logger])`)
			f.waitForTree(variant.expected)
		})
	}
}

// formatArchiver returns a program whose child reads table before a hidden write is saved, and then runs removal.
func formatArchiver(removal string) string {
	return `
def archive_table():
    write_file(local + "archive", read_file(local + "table"))
    os.fsync(table)
    ` + removal + `

write_file(local + "table", b"old")
table = os.open(local + "table", os.O_WRONLY)
os.write(table, b"new")
join_processes([start_process(archive_table)])
os.close(table)
print(any(read_file(remote + name) == b"new" for name in os.listdir(remote)))`
}

func TestHiddenWriteThatIsSavedBeforeTheReadersUnlinkIsKept(t *testing.T) {
	t.Run("unread", func(t *testing.T) {
		f := useSharedCluster(t)
		f.runPython(formatArchiver(`os.unlink(local + "table")`))
		f.waitForTree(tree{"archive": "old", "table.conflict": "new"})
	})
	t.Run("read-again", func(t *testing.T) {
		f := useSharedCluster(t)
		f.runPython(formatArchiver(`read_file(local + "table"); os.unlink(local + "table")`))
		f.waitForTree(tree{"archive": "old"})
	})
}

// savedWritePrelude has a file with a writer, whose write_table and save_table other processes can call.
const savedWritePrelude = `
import subprocess
def run_shell(script):
    subprocess.run(["sh", "-ec", script], cwd=local, check=True, stdout=subprocess.DEVNULL)

def serve_requests():
    table = os.open(local + "table", os.O_WRONLY)
    os.close(request_pipe[1])
    while request := os.read(request_pipe[0], 1):
        os.write(table, b"new") if request == b"w" else os.fsync(table)
        os.write(reply_pipe[1], b".")
    os.close(table)

def call_writer(request):
    os.write(request_pipe[1], request)
    os.read(reply_pipe[0], 1)

write_table, save_table = lambda: call_writer(b"w"), lambda: call_writer(b"s")
write_file(local + "table", b"old")
request_pipe, reply_pipe = os.pipe(), os.pipe()
writer = start_process(serve_requests)
`

func TestHiddenWriteThatIsSavedBeforeTheRemovalIsKept(t *testing.T) {
	const copyTable, replaceTable = `write_file(local + "new", read_file(local + "table"))`, `os.rename(local + "new", local + "table")`
	const openTable = `reader = open(local + "table", "rb", 0); write_file(local + "new", reader.read())`
	kept, replaced := tree{"table": "old", "table.conflict": "new"}, tree{"table": "new"}
	for name, variant := range map[string]struct {
		program  string
		expected tree
	}{
		"rename by the reader":         {`write_table(); ` + copyTable + `; save_table(); ` + replaceTable, kept},
		"rename by another process":    {`write_table(); run_shell("cp table new"); save_table(); run_shell("cat table; mv new table")`, kept},
		"unlink by another process":    {`write_table(); run_shell("cp table new"); save_table(); run_shell("rm table")`, tree{"new": "old", "table.conflict": "new"}},
		"unlink of a backup":           {`write_table(); ` + copyTable + `; save_table(); run_shell("mv table old; mv new table; rm old")`, tree{"table": "old", "old.conflict": "new"}},
		"write and save after an open": {openTable + `; write_table(); save_table(); reader.close(); ` + replaceTable, kept},
		"unsaved write after an open":  {openTable + `; write_table(); reader.close(); ` + replaceTable + `; save_table()`, kept},
		"read of a writable handle":    {`write_table(); write_file(local + "new", open(local + "table", "r+b", 0).read()); save_table(); ` + replaceTable, kept},
		"open without a read":          {`write_table(); ` + copyTable + `; save_table(); open(local + "table").close(); ` + replaceTable, kept},
		"rewrite by the reader": {`write_table(); own = os.open(local + "table", os.O_RDWR); os.read(own, 9); save_table(); fcntl.flock(own, fcntl.LOCK_EX)
os.ftruncate(own, 0); os.pwrite(own, b"pid", 0); os.fsync(own); os.unlink(local + "table"); write_file(local + "new", b"")`, tree{"new": ""}},
		"locked mark by the reader": {`write_table(); ` + copyTable + `; save_table(); mark = os.open(local + "table", os.O_WRONLY); fcntl.lockf(mark, fcntl.LOCK_EX, 1)
os.write(mark, b"N"); os.close(mark); ` + replaceTable, tree{"table": "old", "table.conflict": "New"}},
		"truncation by the reader":  {`write_table(); ` + copyTable + `; os.truncate(local + "table", 0); save_table(); ` + replaceTable, kept},
		"truncation after the save": {`write_table(); ` + copyTable + `; save_table(); os.truncate(local + "table", 0); ` + replaceTable, kept},
		"read again by the reader":  {`write_table(); ` + copyTable + `; save_table(); ` + copyTable + `; ` + replaceTable, replaced},
		"read again by the remover": {`write_table(); run_shell("cat table"); save_table(); run_shell("sed -i s/old/x/ table")`, replaced},
		"cached read after the write": {`reader = open(local + "table", "rb", 0); write_table(); write_file(local + "new", reader.read(3)); save_table(); os.unlink(local + "table")`,
			tree{"new": "old", "table.conflict": "new"}},
		"write after the close":  {copyTable + `; write_table(); save_table(); ` + replaceTable, tree{"table": "old"}},
		"unlink of an open file": {openTable + `; write_table(); save_table(); os.unlink(local + "table")`, tree{"new": "old"}},
		"polled": {`write_table(); subprocess.run(["cat", local + "table"]); save_table(); subprocess.run(["cat", local + "table"]); run_shell("rm table; touch new")`,
			tree{"new": ""}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.runPython(savedWritePrelude + variant.program + "\nos.close(request_pipe[1])\njoin_processes([writer])")
			f.waitForTree(variant.expected)
		})
	}
}

func TestCachedReadKeepsTheWriteThatItCouldNotSee(t *testing.T) {
	f := useSharedCluster(t)
	f.runPython(`
write_file(remote + "claim", b"old")
with open(local + "claim", "rb", 0) as reader:
    join_processes([start_process(write_file, local + "claim", b"new")])
    require_equal(reader.read(3), b"old")
os.unlink(local + "claim")`)
	f.waitForTree(tree{"claim.conflict": "new"})
}

func TestReaderOfSeveralFilesKeepsTheHiddenWritesOfEach(t *testing.T) {
	f := useSharedCluster(t)
	f.runPython(`
def archive_tables():
    write_file(local + "archive", b"".join(read_file(local + name) for name in names))
    for name, table in zip(names, tables):
        os.fsync(table)
        os.unlink(local + name)

names, tables = ("first", "second", "third"), []
for name in names:
    write_file(local + name, b"-")
    tables.append(os.open(local + name, os.O_WRONLY))
    os.write(tables[-1], name.encode())
join_processes([start_process(archive_tables)])`)
	f.waitForTree(tree{"archive": "---", "first.conflict": "first", "second.conflict": "second", "third.conflict": "third"})
}

func TestRewriteInPlaceByTheReadersScriptKeepsAHiddenWrite(t *testing.T) {
	const saveTable = `printf s >&$0; head -c1 <&$1; `
	for name, variant := range map[string]struct {
		scripts  string
		expected tree
	}{
		"copy back":          {`"cp table copy; ` + saveTable + `cp copy table; cp copy table"`, tree{"table": "old", "copy": "old", "table.conflict": "new"}},
		"truncation":         {`"cp table copy; ` + saveTable + `: > table"`, tree{"table": "", "copy": "old", "table.conflict": "new"}},
		"read again":         {`"cp table copy; ` + saveTable + `cp table copy; : > table"`, tree{"table": "", "copy": "new"}},
		"shell per command":  {`"cp table copy; true", "` + saveTable + `", "cp copy table; true"`, tree{"table": "old", "copy": "old", "table.conflict": "new"}},
		"read in a subshell": {`"(cat table; true); ` + saveTable + `(cat table; true); printf status > table"`, tree{"table": "status"}},
		"another script":     {`"(cat table; true); ` + saveTable + `", "printf status > table"`, tree{"table": "status"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.runPython(savedWritePrelude + `write_table()
descriptors = request_pipe[1], reply_pipe[0]
for script in [` + variant.scripts + `]:
    subprocess.run(["bash", "-ec", script, *map(str, descriptors)], cwd=local, check=True, pass_fds=descriptors)
os.close(request_pipe[1])
join_processes([writer])`)
			f.waitForTree(variant.expected)
		})
	}
}
