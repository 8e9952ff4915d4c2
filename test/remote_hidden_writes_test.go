package test

import "testing"

func TestArchiverOnAnotherHostKeepsTheWritesThatItCouldNotSee(t *testing.T) {
	const waitForReport = `
write_file(remote + "scan", b"old")
saved_time = os.stat(local + "scan").st_mtime_ns
scan = start_scan()
while os.stat(local + "scan").st_mtime_ns == saved_time:
    time.sleep(0.01)
`
	for name, variant := range map[string]struct {
		program  string
		expected tree
	}{
		"new file":   {`scan = start_scan(); run_shell("cp scan archive"); os.close(scan); run_shell("rm scan")`, tree{"archive": "", "scan.conflict": "new"}},
		"saved file": {waitForReport + `run_shell("cp scan archive"); os.close(scan); run_shell("rm scan")`, tree{"archive": "old", "scan.conflict": "new"}},
		"empty size": {`scan = start_scan(); subprocess.run(["tar", "-cf", "-", "scan"], cwd=local, stdout=subprocess.PIPE); os.close(scan); os.unlink(local + "scan")`,
			tree{"scan.conflict": "new"}},
		"polled size":            {`scan = start_scan(); os.stat(local + "scan"); os.close(scan); os.stat(local + "scan"); os.unlink(local + "scan"); run_shell("touch done")`, tree{"done": ""}},
		"size in another script": {`scan = start_scan(); run_shell("(stat scan; true); true"); os.close(scan); run_shell("rm scan; touch done")`, tree{"done": ""}},
		"read again": {`scan = start_scan(); read_file(local + "scan"); os.close(scan); write_file(local + "archive", read_file(local + "scan")); os.unlink(local + "scan")`,
			tree{"archive": "new"}},
		"read after the save": {waitForReport + `os.close(scan); run_shell("cp scan archive"); write_file(remote + "scan", b"later"); run_shell("rm scan")`, tree{"archive": "new"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.runPython(`
import subprocess
def run_shell(script):
    subprocess.run(["sh", "-ec", script], cwd=local, check=True)

def start_scan():
    descriptor = os.open(remote + "scan", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"new")
    return descriptor

` + variant.program)
			f.waitForTree(variant.expected)
		})
	}
}
