package contract

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// tar compares the times of an open directory before and after it reads the entries.
func TestOpenedDirectoryShowsAnotherHostsChangeAtOnceAndThenKeepsItsTimes(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
def get_times(directory):
    status = os.stat(directory)
    return status.st_mtime_ns, status.st_ctime_ns

times_by_descriptor = {}
for name in "01234567":
    os.mkdir(local + name)
    times = get_times(os.open(local + name, os.O_RDONLY))
    for entry in "abc":
        os.symlink("target", f"{remote}{name}/{entry}")
        descriptor = os.open(local + name, os.O_RDONLY)
        previous, times = times, get_times(descriptor)
        assert times > previous, f"the times show no change for {name}/{entry}"
    times_by_descriptor[descriptor] = name, times
time.sleep(3)
for descriptor, (name, expected) in times_by_descriptor.items():
    require_equal((get_times(descriptor), get_times(local + name)), (expected, expected))`)
}

func TestDirectoryTimesShowAnotherHostsChangeAfterTwoSeconds(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
names = "01234567"
for name in names:
    os.mkdir(local + name)
os.chdir(local + names[0])
directories = [".", *(os.open(local + name, os.O_RDONLY) for name in names[1:4]), *(local + name for name in names[4:])]
for entry in "ab":
    previous_times = [os.stat(directory).st_mtime_ns for directory in directories]
    for name in names:
        os.symlink("target", f"{remote}{name}/{entry}")
    deadline = time.monotonic() + 2
    while time.monotonic() < deadline:  # The host stays active, so it renews its cached copies.
        os.stat(local + names[-1])
        time.sleep(0.05)
    for directory, previous in zip(directories, previous_times):
        assert os.stat(directory).st_mtime_ns > previous, f"{directory} shows no change for {entry}"`)
}

func TestEditAdvancesAFutureModifyTimeByTheElapsedSeconds(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
write_file(local + "doc", b"open")
future_time = int(time.time()) + 3600
os.utime(local + "doc", (future_time, future_time))
time.sleep(1.1)
write_file(local + "doc", b"paid")
step = os.stat(remote + "doc").st_mtime - future_time
assert 1 <= step < 60, f"the edit advanced the mtime by {step} s"`)
}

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
