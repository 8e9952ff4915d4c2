package test

import "testing"

func TestWriterThatCopiesAndRemovesItsOpenFileKeepsItsWrites(t *testing.T) {
	const copyItself = `write_file(local + "archive", read_file(local + "report")); `
	const copyByChild = `subprocess.run(["cp", "report", "archive"], cwd=local, check=True); `
	const closing = `os.close(os.dup(report)); `
	const removal = `os.unlink(local + "report")`
	kept := tree{"archive": "old", "report.conflict": "new"}
	for name, variant := range map[string]struct {
		calls    string
		expected tree
	}{
		"itself":      {copyItself + removal, kept},
		"child":       {copyByChild + removal, kept},
		"closed":      {copyItself + closing + removal, kept},
		"read-again":  {copyItself + closing + copyByChild + removal, tree{"archive": "new"}},
		"saved-twice": {copyItself + `os.fsync(report); os.write(report, b"er"); ` + closing + removal, tree{"archive": "old"}},
		"saved-first": {`os.fsync(report); ` + copyItself + removal, tree{"archive": "new"}},
		"unread":      {`write_file(local + "archive", b""); ` + removal, tree{"archive": ""}},
		"polled":      {`os.write(poller.stdin.fileno(), b"\n"); poller.stdout.readline(); ` + removal, tree{"archive": "old"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.runPython(`
import subprocess
def write_report():
    report = os.open(local + "report", os.O_WRONLY | os.O_TRUNC)
    os.write(report, b"new")
    ` + variant.calls + `
    os.close(report)

write_file(local + "report", b"old")
poller = subprocess.Popen(["sh", "-c", "read line && cp report archive; echo"], cwd=local, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
join_processes([start_process(write_report)])`)
			f.waitForTree(variant.expected)
		})
	}
}
