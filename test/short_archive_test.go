package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestRotationKeepsTheLinesThatItsArchiverDidNotTake(t *testing.T) {
	for name, variant := range map[string]struct {
		archiver string
		expected tree
	}{
		"size from stat": {`
size = os.stat(local + "old").st_size
append_line(b"3")
write_file(local + "archive", open(local + "old", "rb").read(size))`, tree{"archive": "12", "old.conflict": "3"}},
		"second reader": {`
write_file(local + "archive", read_file(local + "old"))
append_line(b"3")
join_processes([start_process(read_file, local + "old")])`, tree{"archive": "12", "old.conflict": "3"}},
		"unsaved line": {`
os.write(os.open(local + "old", os.O_WRONLY | os.O_APPEND), b"3")
size = os.stat(local + "old").st_size
write_file(local + "archive", open(local + "old", "rb").read(size))`, tree{"archive": "123"}},
		"read to the end": {`
reader = open(local + "old", "rb", 0)
append_line(b"3")
while os.fstat(reader.fileno()).st_size < 3:
    time.sleep(0.01)
write_file(local + "archive", reader.read())`, tree{"archive": "123"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.runPython(`
def append_line(line):
    os.write(log, line)
    os.fsync(log)

log = os.open(remote + "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
append_line(b"1")
append_line(b"2")
os.rename(local + "log", local + "old")` + variant.archiver + `
os.unlink(local + "old")`)
			f.waitForTree(variant.expected)
		})
	}
}

// The mount receives the same requests as if the first reader were the archiver.
func TestKnownBugEarlierReaderOfARotatedLogCausesANeedlessCopy(t *testing.T) {
	devclustertest.ExpectViolation(t, "retest-mount/10", useSharedCluster(t).findViolation("[]", `
write_file(local + "log", b"1")
os.rename(local + "log", local + "old")
join_processes([start_process(read_file, local + "old")])
write_file(remote + "old", b"2", os.O_APPEND)
require_equal(read_file(local + "old"), b"12")
os.unlink(local + "old")
print(os.listdir(remote))`))
}
