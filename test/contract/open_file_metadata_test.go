package contract

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestDescriptorSeesAnotherHostsFirstExtendedAttribute(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
write_file(local + "file", b"content")
os.mkdir(local + "directory")
for name in ("file", "directory"):
    descriptor = os.open(local + name, os.O_RDONLY)
    require_equal(os.listxattr(descriptor), [])
    os.setxattr(remote + name, "user.state", b"done")
    require_equal(os.listxattr(descriptor), ["user.state"])`)
}

func TestSaveAfterATouchAdvancesTheModifyTime(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
write_file(local + "doc", b"old")
descriptor = os.open(local + "doc", os.O_WRONLY)
os.write(descriptor, b"new")
join_processes([start_process(os.utime, local + "doc")])
touch_time = os.stat(remote + "doc").st_mtime_ns
require_equal(read_file(remote + "doc"), b"old")
os.close(descriptor)
assert os.stat(remote + "doc").st_mtime_ns > touch_time`)
}
