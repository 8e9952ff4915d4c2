package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestRewriteAfterFstatKeepsTheAppendThatItHasNotRead(t *testing.T) {
	const rewrite = `os.ftruncate(notes, 0); os.pwrite(notes, b"ONE", 0)`
	for name, variant := range map[string]struct {
		calls    string
		expected tree
	}{
		"truncation":         {rewrite, tree{"notes": "one+two", "notes.conflict": "ONE"}},
		"overwrite":          {`os.pwrite(notes, b"ONE", 0); os.pwrite(notes, b"!", 3)`, tree{"notes": "one+two", "notes.conflict": "ONE!two"}},
		"read of the start":  {`os.pread(notes, 3, 0); ` + rewrite, tree{"notes": "one+two", "notes.conflict": "ONE"}},
		"read of the append": {`os.pread(notes, 9, 3); ` + rewrite, tree{"notes": "ONE"}},
		"read by path":       {`read_file(local + "notes"); ` + rewrite, tree{"notes": "ONE"}},
		"open by path":       {`open(local + "notes").close(); ` + rewrite, tree{"notes": "one+two", "notes.conflict": "ONE"}},
		"lock":               {`fcntl.flock(notes, fcntl.LOCK_EX); ` + rewrite, tree{"notes": "ONE"}},
		"edit of the start":  {`os.pwrite(notes, b"ONE", 0)`, tree{"notes": "ONE+two"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.runPython(`
write_file(local + "notes", b"one")
notes = os.open(local + "notes", os.O_RDWR)
os.read(notes, 9)
write_file(remote + "notes", b"+two", os.O_APPEND)
while os.fstat(notes).st_size == 3:
    time.sleep(0.01)
` + variant.calls)
			f.waitForTree(variant.expected)
		})
	}
}

func TestKnownBugAppendThatIsReadByPathBeforeFstatCausesANeedlessCopy(t *testing.T) {
	devclustertest.ExpectViolation(t, "retest-mount/12", useSharedCluster(t).findViolation("['notes']", `
write_file(local + "notes", b"one")
notes = os.open(local + "notes", os.O_RDWR)
os.read(notes, 9)
write_file(remote + "notes", b"+two", os.O_APPEND)
require_equal(read_file(local + "notes"), b"one+two")
while os.fstat(notes).st_size == 3:
    time.sleep(0.01)
os.ftruncate(notes, 0)
os.pwrite(notes, b"ONE", 0)
os.close(notes)
print(os.listdir(remote))`))
}

func TestKnownBugReadAheadByPathCountsAsAReadOfTheAppend(t *testing.T) {
	devclustertest.ExpectViolation(t, "late-mount/04", useSharedCluster(t).findViolation("b'one+two'", `
write_file(local + "notes", b"one")
notes = os.open(local + "notes", os.O_RDWR)
os.read(notes, 9)
write_file(remote + "notes", b"+two", os.O_APPEND)
while os.fstat(notes).st_size == 3:
    time.sleep(0.01)
os.sendfile(os.memfd_create("header"), os.open(local + "notes", os.O_RDONLY), 0, 1)
os.ftruncate(notes, 0)
os.pwrite(notes, b"ONE", 0)
os.close(notes)
print(read_file(remote + "notes"))`))
}
