package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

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

func TestKnownBugHiddenWriteThatIsSavedBeforeTheReplacementIsLost(t *testing.T) {
	devclustertest.ExpectViolation(t, "retest-mount/06", useSharedCluster(t).findViolation("True", formatArchiver(`os.rename(local + "archive", local + "table")`)))
}
