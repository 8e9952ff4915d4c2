package test

import "testing"

func TestMappedStoresSurviveACopyAndRemoval(t *testing.T) {
	for name, variant := range map[string]struct {
		preparation, script string
		expected            tree
	}{
		"saved":        {`write_file(local + "log", b"aaaa")`, "cp log archive; rm log", tree{"archive": "aaaa", "log.conflict": "QQQa"}},
		"never-saved":  {"", "cp log archive; rm log", tree{"archive": "QQQ\x00"}},
		"only-removed": {`write_file(local + "log", b"aaaa")`, "rm log; touch archive", tree{"archive": ""}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.runPython(`
import subprocess
` + variant.preparation + `
# The shell starts first, because its execve would write the pages back.
archiver = subprocess.Popen(["sh", "-ec", "read line; ` + variant.script + `"], cwd=local, stdin=subprocess.PIPE)
log = os.open(local + "log", os.O_RDWR | os.O_CREAT)
os.ftruncate(log, 4)
mapping = mmap.mmap(log, 4)
mapping[:3] = b"QQQ"
archiver.communicate(b"\n")
require_equal(archiver.returncode, 0)
mapping.flush()`)
			f.waitForTree(variant.expected)
		})
	}
}
