package test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

const remoteScanPrelude = `
import subprocess
def run_shell(script):
    subprocess.run(["sh", "-ec", script], cwd=local, check=True, stdout=subprocess.PIPE)

def start_scan():
    descriptor = os.open(remote + "scan", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"new")
    return descriptor

`

func TestArchiverOnAnotherHostKeepsTheWritesThatItCouldNotSee(t *testing.T) {
	const waitForReport = `
write_file(remote + "scan", b"old")
saved_time = os.stat(local + "scan").st_mtime_ns
scan = start_scan()
while os.stat(local + "scan").st_mtime_ns == saved_time:
    time.sleep(0.01)
`
	// A first write waits at most 0.75 s for its report. tar exits with 1 if a report changes the times between its two calls of stat.
	const scanFunctions = `
def start_reported_scan(saved_content):
    while True:
        write_file(remote + "scan", saved_content)
        start_time = time.monotonic()
        descriptor = start_scan()
        if time.monotonic() - start_time < 0.75:
            return descriptor
        os.close(descriptor)

def archive_scan():
    run_shell("tar -cf - scan || test $? = 1")

`
	for name, variant := range map[string]struct {
		program  string
		expected tree
	}{
		"new file":       {`scan = start_scan(); run_shell("cp scan archive"); os.close(scan); run_shell("rm scan")`, tree{"archive": "", "scan.conflict": "new"}},
		"saved file":     {waitForReport + `run_shell("cp scan archive"); os.close(scan); run_shell("rm scan")`, tree{"archive": "old", "scan.conflict": "new"}},
		"size 0":         {`scan = start_scan(); archive_scan(); os.close(scan); run_shell("rm scan")`, tree{"scan.conflict": "new"}},
		"saved size 0":   {`scan = start_reported_scan(b""); archive_scan(); os.close(scan); run_shell("rm scan")`, tree{"scan.conflict": "new"}},
		"archived again": {`scan = start_scan(); archive_scan(); os.close(scan); run_shell("tar -cf - scan; rm scan; touch done")`, tree{"done": ""}},
		"first write":    {`scan = start_reported_scan(b"old"); read_file(local + "scan"); os.close(scan); os.unlink(local + "scan")`, tree{"scan.conflict": "new"}},
		"rename":         {waitForReport + `run_shell("cp scan copy"); os.close(scan); run_shell("mv copy scan")`, tree{"scan": "old", "scan.conflict": "new"}},
		"listed":         {`scan = start_scan(); run_shell("ls -l"); os.close(scan); run_shell("rm scan; touch done")`, tree{"done": ""}},
		"polled":         {`scan = start_scan(); run_shell("cat scan"); os.close(scan); run_shell("cat scan > sorted; mv sorted scan")`, tree{"scan": "new"}},
		"read again": {`scan = start_scan(); read_file(local + "scan"); os.close(scan); write_file(local + "archive", read_file(local + "scan")); os.unlink(local + "scan")`,
			tree{"archive": "new"}},
		"read after the save": {waitForReport + `os.close(scan); run_shell("cp scan archive"); write_file(remote + "scan", b"later"); run_shell("rm scan")`, tree{"archive": "new"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.runPython(remoteScanPrelude + scanFunctions + variant.program)
			f.waitForTree(variant.expected)
		})
	}
}

// lockAfterEmptyRead returns a program that prints what remains of a file that it reads with call while another host writes it, and then locks and unlinks.
func lockAfterEmptyRead(call string) string {
	return `
writer = os.open(remote + "table", os.O_WRONLY | os.O_CREAT)
os.write(writer, b"new")
reader = os.open(local + "table", os.O_RDONLY)
require_equal(` + call + `, 0)
os.close(writer)
fcntl.flock(reader, fcntl.LOCK_EX)
os.unlink(local + "table")
print([read_file(remote + name) for name in os.listdir(remote)])`
}

func TestSizeOfAnEmptyFileCountsAsItsRead(t *testing.T) {
	for name, call := range map[string]string{"fstat": "os.fstat(reader).st_size", "seek": "os.lseek(reader, 0, os.SEEK_END)"} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, useSharedCluster(t).findViolation("[b'new']", lockAfterEmptyRead(call)))
		})
	}
}

// The kernel answers that sendfile, so the mount receives the same requests as from flock(1).
func TestKnownBugLockAfterAnEmptySendfileDropsTheSave(t *testing.T) {
	devclustertest.ExpectViolation(t, "last-fixes/01",
		useSharedCluster(t).findViolation("[b'new']", lockAfterEmptyRead(`os.sendfile(os.memfd_create("archive"), reader, 0, 9)`)))
}

func TestHandleThatOnlyWaitedForALockLeavesNoCopy(t *testing.T) {
	const openLock, takeLock = `lock = os.open(local + "table", os.O_RDONLY); `, `fcntl.flock(lock, fcntl.LOCK_EX); `
	const localWrite = `write_table(); ` + openLock + `save_table(); `
	const remoteWrite = `save_table(); os.unlink(local + "table"); other = os.open(remote + "table", os.O_WRONLY | os.O_CREAT); os.write(other, b"new"); ` + openLock + `os.close(other); `
	for name, variant := range map[string]struct {
		program  string
		expected tree
	}{
		"rewrite":      {localWrite + takeLock + `write_file(local + "table", b"next")`, tree{"table": "next"}},
		"rename":       {localWrite + takeLock + `run_shell("cp table copy; mv copy table")`, tree{"table": "new"}},
		"another host": {remoteWrite + takeLock + `run_shell("rm table; touch done")`, tree{"done": ""}},
		"empty read": {`save_table(); os.unlink(local + "table"); other = os.open(remote + "table", os.O_WRONLY | os.O_CREAT); os.write(other, b"new"); ` + openLock +
			`os.read(lock, 3); os.close(other); ` + takeLock + `run_shell("rm table")`, tree{"table.conflict": "new"}},
		"read the lock": {`write_table(); ` + openLock + `os.read(lock, 3); save_table(); ` + takeLock + `run_shell("rm table")`, tree{"table.conflict": "new"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.runPython(savedWritePrelude + variant.program + "\nos.close(request_pipe[1])\njoin_processes([writer])")
			f.waitForTree(variant.expected)
		})
	}
}

// A slow run saves the append before the read, so this test only logs.
func TestKnownBugArchiveRightAfterAnotherHostsAppendDropsItsSave(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("doc", "old")
	archiver := f.startProcess(1)
	writer := f.hosts[0].startWrite("doc", os.O_WRONLY|os.O_APPEND, "new")
	archive, err := archiver.ReadFile("doc")
	require.NoError(t, errors.Join(err, writer.Close(), archiver.Unlink("doc")))
	var violation error
	if f.syncAndCompare(tree{}) == nil {
		violation = compareContent("oldnew", archive)
	}
	devclustertest.LogViolation(t, "hosts/02", violation)
}

// A slow run has time for the writer's periodic report, so this test only logs.
func TestKnownBugRenameOfAnEarlyCopyDropsAnotherHostsSave(t *testing.T) {
	f := useSharedCluster(t)
	f.runPython(remoteScanPrelude + `write_file(remote + "scan", b"old"); scan = start_scan(); run_shell("cp scan copy"); os.close(scan); run_shell("mv copy scan")`)
	devclustertest.LogViolation(t, "hosts/02", f.compareMounts(tree{"scan": "old", "scan.conflict": "new"}))
}
