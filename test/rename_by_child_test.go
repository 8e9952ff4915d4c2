package test

import "testing"

func TestRenameByChildSavesTheWritesOfItsParent(t *testing.T) {
	f := useSharedCluster(t)
	f.runPython(`
import subprocess
write_file(local + "saved.tmp", b"")
for name in ("created", "saved"):
    os.write(os.open(f"{local}{name}.tmp", os.O_WRONLY | os.O_CREAT), b"content")
    subprocess.run(["mv", f"{local}{name}.tmp", local + name], check=True)
    require_equal(read_file(remote + name), b"content")`)
	f.waitForTree(tree{"created": "content", "saved": "content"})
}

func TestRenameByChildDoesNotPublishTheOverwriteOfItsParent(t *testing.T) {
	useSharedCluster(t).runPython(`
write_file(local + "doc", b"AAAA")
os.write(os.open(local + "doc", os.O_WRONLY), b"BB")
join_processes([start_process(os.rename, local + "doc", local + "moved")])
require_equal(read_file(remote + "moved"), b"AAAA")`)
}
