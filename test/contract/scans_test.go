package contract

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// Each change follows the end of the scanner's lease, or meets it, and has a directory of its own, because a directory
// gets no lease for a while after one has delayed a change.
func TestScanSeesEveryChangeThatHasReturned(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
def describe(path):
    try:
        stat = os.stat(path)
        return stat.st_size, stat.st_mode, read_file(path)
    except FileNotFoundError:
        return None
changes = [
    lambda path: write_file(path, b"longer"), lambda path: os.chmod(path, 0o600), os.unlink,
    lambda path: os.rename(path, path + "-moved"), lambda path: write_file(path + "-moved", b"new"),
]
for index in range(2 * 2 * len(changes)):
    directory, names = "%d/" % index, ["%02d" % number for number in range(24)]
    os.mkdir(remote + directory)
    for name in names:
        write_file(remote + directory + name, b"old")
    require_equal(sorted(os.listdir(local + directory)), names)
    if index & 1:
        random.shuffle(names)
    for name in names:
        os.stat(local + directory + name)
    time.sleep(0.06 if index & 2 else 0)
    changed = directory + names[-1]
    changes[index // 4](remote + changed)
    for path in (changed, changed + "-moved"):
        require_equal(describe(local + path), describe(remote + path))`)
}

func TestTreeWalkSeesChangesOfDirectoriesThatItHasReadAhead(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
names = ["%02d" % number for number in range(24)]
for name in names:
    os.makedirs(remote + "tree/" + name)
    write_file(remote + "tree/" + name + "/old", b"old")
require_equal(os.listdir(local + "tree"), names)
for index, name in enumerate(names):
    is_changed = index % 4 == 3
    if is_changed:
        time.sleep(0.06 if index & 4 else 0)
        os.rename(remote + "tree/" + name + "/old", remote + "tree/" + name + "/new")
    require_equal(os.listdir(local + "tree/" + name), ["new" if is_changed else "old"])`)
}

func TestScanHealsLostEventsWithoutACheckOfEachFile(t *testing.T) {
	const directoryCount, filesPerDirectory = 40, 20
	f := e2e.StartMinimalCluster(t, "--scan-rate=1")
	putObjects := func(first, step int, body string) {
		for index := first; index < directoryCount*filesPerDirectory; index += step {
			f.PutObject(fmt.Sprint(index/filesPerDirectory, "/", index), body)
		}
	}
	putObjects(0, 1, "x")
	f.WaitForQueuedEvents(0)
	f.RunTool("import", f.Directory)
	f.WaitForMeasuredFeed()
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	putObjects(filesPerDirectory/2, filesPerDirectory, "xx")
	f.SetStoreFaults(control.Faults{})
	const scan = "find . -type f -size 2c | wc -l"
	f.Hosts[0].RunScript(scan + "; sleep 2") // A host reports what pages have answered within 1 s.
	f.WaitUntil(func() error {
		return e2e.CheckMetric(f.Cluster.Info.Gateways[0].DebugAddress, "duplexfs_unstored_name_checks", 0)
	})
	f.Cluster.Hosts[0].Stop() // It would report its listings to the new process again.
	f.RestartFirstGateway()   // It makes the checks due.
	f.RunTool("fsck", f.Directory)
	// Checks start in the order of their uses. A directory can also count as the last name of a path.
	checkCount := f.ReadCounter("duplexfs_name_checks_total")
	require.GreaterOrEqual(t, checkCount, directoryCount)
	require.LessOrEqual(t, checkCount, 2*(directoryCount+2))
	require.NoError(t, f.Cluster.Hosts[0].Restart(t.Context()))
	require.Equal(t, fmt.Sprint(directoryCount), f.StartProcess(0).RunScript(scan))
	require.Less(t, f.ReadCounter("duplexfs_name_checks_total"), directoryCount*filesPerDirectory/2)
}

func TestScanOfUnverifiedFilesShowsTheirOwnPermissions(t *testing.T) {
	const keyCount = 700
	f := e2e.StartClusterWithoutEagerImports(t, "755")
	previousCount, writtenCount := f.ReadCounter("duplexfs_unverified_imports_total"), 0
	// A scan of the bucket can import some keys with requests.
	for f.ReadCounter("duplexfs_unverified_imports_total")-previousCount < keyCount {
		require.Less(t, writtenCount, 10*keyCount, "too few keys are imported from their events")
		for range 10 {
			f.PutObjectWithUserMetadata(fmt.Sprintf("in/%04d", writtenCount), "body", e2e.PrivateFileMetadata)
			for index := 1; index < 10; index++ {
				f.PutObject(fmt.Sprintf("in/%04d", writtenCount+index), "body")
			}
			writtenCount += 10
		}
		f.WaitForQueuedEvents(0)
	}
	require.Equal(t, fmt.Sprintf("%d -rw-------\n%d -rw-r--r--", writtenCount/10, writtenCount/10*9),
		f.Hosts[0].RunScript("ls -l in | grep ^- | cut -c1-10 | LC_ALL=C sort | uniq -c | sed 's/^ *//'"))
}

// A distant host gets a page with the reply to each change of a sequence.
func TestSequenceOfChangesSeesEveryChangeThatHasReturned(t *testing.T) {
	e2e.StartDistantGateways(t).RunPython(`
for index in range(6):
    directory = "%d/" % index
    os.mkdir(local + directory)
    for number in range(8):
        write_file(local + directory + str(number), b"old")
    if index % 3 == 0:
        write_file(remote + directory + "other", b"new")
        require_equal(read_file(local + directory + "other"), b"new")
    elif index % 3 == 1:
        os.listdir(local + directory)
        os.chmod(local + directory + "0", 0o600)
        os.setxattr(remote + directory + "1", "user.name", b"value")
        require_equal(os.listxattr(local + directory + "1"), ["user.name"])
    else:
        os.listdir(local + directory)
        os.unlink(local + directory + "0")
        os.unlink(remote + directory + "1")
        require_equal([os.path.exists(local + directory + name) for name in "012"], [False, False, True])`)
}
