package fuse

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// raceDirectoryRenames requires one winner whenever two hosts call rename_directory(source, target), which returns 0 or
// a negative errno.
func raceDirectoryRenames(f *e2e.Fixture, definitions string) {
	f.T.Helper()
	f.RunPython(definitions + `
def claim_job(directory, delay):
    time.sleep(delay)
    results.append(rename_directory(f"{directory}job{index}", f"{directory}job{index}.claimed"))

for index in range(200):
    results = []
    os.mkdir(f"{remote}job{index}")
    run_threads(lambda: claim_job(remote, 0), lambda: claim_job(local, random.random() * 0.02))
    require_equal(sorted(results), [-errno.ENOENT, 0])`)
}

func TestOneRingWinsTheRenameOfADirectory(t *testing.T) {
	skipWithoutRings(t)
	raceDirectoryRenames(e2e.StartDistantCluster(t), ringDefinitions+`
def rename_directory(source, target):
    IORING_OP_RENAMEAT, AT_FDCWD = 35, -100
    source, target = (ctypes.create_string_buffer(path.encode()) for path in (source, target))
    return Ring().submit_request(IORING_OP_RENAMEAT, AT_FDCWD, ctypes.addressof(target), source,
        AT_FDCWD & 0xffffffff)`)
}
