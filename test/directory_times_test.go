package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestDirectoryTimesShowAnotherHostsChangeAtOnceAndThenStay(t *testing.T) {
	skipUnlessRoot(t)
	f := useSharedCluster(t)
	f.hosts[0].runScript("export other=" + f.hosts[1].directory + "; " + formatPython(`
def get_times(directory):
    status = os.stat(directory)
    return status.st_mtime_ns, status.st_ctime_ns
def get_times_after_open(directory):
    return get_times(os.open(directory, os.O_RDONLY))
times_by_name = {}
for index, read_times in enumerate([get_times, get_times_after_open] * 4):
    name = str(index)
    os.mkdir(name)
    times_by_name[name] = read_times(name)
    for entry in "abc":
        os.symlink("target", os.path.join(os.environ["other"], name, entry))
        previous, times_by_name[name] = times_by_name[name], read_times(name)
        assert times_by_name[name] > previous, f"{read_times.__name__} shows no change for {name}/{entry}"
time.sleep(3)
for name, expected in times_by_name.items():
    assert get_times(name) == expected, f"the times of {name} changed without a change of its entries"`))
}

func TestDirectoryTimesAreCurrentThroughAnOlderDescriptor(t *testing.T) {
	skipUnlessRoot(t)
	useSharedCluster(t).runPython(`
descriptor = os.open(local, os.O_RDONLY)
for name in "abcdefgh":
    previous = os.stat(descriptor).st_mtime_ns
    os.symlink("target", remote + name)
    os.lstat(local + name)
    assert os.stat(descriptor).st_mtime_ns > previous, f"the descriptor shows no change for {name}"`)
}

func TestKnownBugDirectoryTimesAreLateThroughTheWorkingDirectory(t *testing.T) {
	f := useSharedCluster(t)
	output := f.hosts[0].runScript("export other=" + f.hosts[1].directory + "; " + formatPython(`
previous = os.stat(".").st_mtime_ns
os.symlink("target", os.environ["other"] + "/entry")
print("current" if os.stat(".").st_mtime_ns > previous else "late")`))
	devclustertest.LogViolation(t, "known/04", compareContent("current", []byte(output)))
}
