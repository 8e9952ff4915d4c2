package test

import "testing"

// lockedMapping maps "table" and uses it once under lock, before another host rewrites it.
const lockedMapping = `
write_file(remote + "table", b"old")
mapping = mmap.mmap(os.open(local + "table", os.O_RDWR), 3)
lock, unrelated_lock = (os.open(local + name, os.O_RDWR | os.O_CREAT) for name in ("table.lock", "unrelated.lock"))
fcntl.flock(lock, fcntl.LOCK_EX)
require_equal(mapping[:], b"old")
fcntl.flock(lock, fcntl.LOCK_UN)
write_file(remote + "table", b"new")
`

func TestLockHolderUsesAPageThatAnotherThreadHasFaultedIn(t *testing.T) {
	for name, fault := range map[string]string{
		"thread": "run_threads(lambda: mapping[0])",
		"fork": `(ready, ready_writer), (finished, finished_writer) = os.pipe(), os.pipe()
start_process(lambda: (os.close(finished_writer), os.write(ready_writer, mapping[:1]), os.read(finished, 1)))  # Its exit would drop the page.
os.read(ready, 1)`,
	} {
		t.Run(name, func(t *testing.T) {
			useSharedCluster(t).runPython(lockedMapping + `
fcntl.flock(lock, fcntl.LOCK_EX)
` + fault + `
require_equal(mapping[:], b"new")
mapping[0:1] = b"N"
fcntl.flock(lock, fcntl.LOCK_UN)
require_equal(read_file(remote + "table"), b"New")`)
		})
	}
}

func TestUnrelatedLockDoesNotAdvanceTheMappingOfAnotherThread(t *testing.T) {
	useSharedCluster(t).runPython(lockedMapping + `
fcntl.flock(unrelated_lock, fcntl.LOCK_EX)
run_threads(lambda: require_equal(mapping[:], b"old"))`)
}
