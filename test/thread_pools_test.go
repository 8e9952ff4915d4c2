package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestWriteAfterStaleReadInAnotherThreadKeepsBothUpdates(t *testing.T) {
	for name, variant := range map[string]struct {
		calls    string
		expected tree
	}{
		"overwritten":   {`read_in_pool(); os.pwrite(data, b"L", 0)`, tree{"data": "Rbc", "data.conflict": "Lbc"}},
		"after-fstat":   {`read_in_pool(); os.fstat(data); os.pwrite(data, b"L", 0)`, tree{"data": "Rbc", "data.conflict": "Lbc"}},
		"truncated":     {`read_in_pool(); os.ftruncate(data, 0); os.pwrite(data, b"L", 0)`, tree{"data": "Rbc", "data.conflict": "L"}},
		"old-size":      {`run_threads(lambda: os.lseek(data, 0, os.SEEK_END)); os.write(data, b"L")`, tree{"data": "Rbc", "data.conflict": "RbL"}},
		"read-again":    {`read_in_pool(); os.pread(data, 1, 0); os.pwrite(data, b"L", 0)`, tree{"data": "Lbc"}},
		"reopened":      {`read_file(f"/proc/self/fd/{data}"); os.pwrite(data, b"L", 2)`, tree{"data": "RbL"}},
		"fstat-in-pool": {`run_threads(lambda: os.fstat(data)); os.pwrite(data, b"L", 2)`, tree{"data": "Rbc", "data.conflict": "RbL"}},
		"current-byte":  {`read_in_pool(); os.pwrite(data, b"L", 1)`, tree{"data": "RLc"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.runPython(`
def read_in_pool():
    run_threads(lambda: require_equal(os.pread(data, 2, 0), b"ab"))

write_file(remote + "data", b"ab")
lock, data = os.open(local + "lock", os.O_RDWR | os.O_CREAT), os.open(local + "data", os.O_RDWR)
write_file(remote + "data", b"Rbc")
fcntl.flock(lock, fcntl.LOCK_EX)
` + variant.calls + `
` + formatEditSave("fcntl.flock(lock, fcntl.LOCK_UN)", variant.expected) + `
os.unlink(local + "lock")`)
			f.waitForTree(variant.expected)
		})
	}
}

func TestThreadsThatShareADescriptorMergeTheirLockedRecords(t *testing.T) {
	useSharedCluster(t).runPython(`
import struct
THREAD_COUNT, MAX_ITERATION_COUNT = 4, 150
def increment_record(directory, table, record, counts):
    lock, deadline = os.open(directory + "index", os.O_RDWR), time.monotonic() + 10
    while counts[record] < MAX_ITERATION_COUNT and time.monotonic() < deadline:
        fcntl.fcntl(lock, fcntl.F_OFD_SETLKW, struct.pack("hhqqi", fcntl.F_WRLCK, 0, record, 1, 0))
        value, = struct.unpack("q", os.pread(table, 8, 8 * record))
        os.pwrite(table, struct.pack("q", value + 1), 8 * record)
        fcntl.fcntl(lock, fcntl.F_OFD_SETLK, struct.pack("hhqqi", fcntl.F_UNLCK, 0, record, 1, 0))
        counts[record] += 1

write_file(local + "index", b"")
write_file(local + "table", bytes(8 * THREAD_COUNT))
hosts = [(directory, os.open(directory + "table", os.O_RDWR), [0] * THREAD_COUNT) for directory in (local, remote)]
run_threads(*(lambda host=host, record=record: increment_record(host[0], host[1], record, host[2]) for host in hosts for record in range(THREAD_COUNT)))
require_equal(sorted(os.listdir(local)), ["index", "table"])
require_equal(list(struct.unpack(f"{THREAD_COUNT}q", read_file(local + "table"))), [sum(counts) for counts in zip(hosts[0][2], hosts[1][2])])`)
}

// formatInterleavedRewrite returns a program that prints what another host reads after an unlock during a rewrite.
func formatInterleavedRewrite(firstWrite string) string {
	return `
write_file(local + "doc", b"AAA")
lock, doc = os.open(local + "lock", os.O_RDWR | os.O_CREAT), os.open(local + "doc", os.O_WRONLY)
` + firstWrite + `
fcntl.flock(lock, fcntl.LOCK_EX)
os.write(doc, b"B")
fcntl.flock(lock, fcntl.LOCK_UN)
print(read_file(remote + "doc").decode())
os.write(doc, b"B")
os.close(doc)
require_equal(read_file(remote + "doc"), b"BBB")`
}

func TestUnlockSavesRewriteThatAnotherThreadBegan(t *testing.T) {
	if violation := useSharedCluster(t).findViolation("BBA", formatInterleavedRewrite(`run_threads(lambda: os.write(doc, b"B"))`)); violation != nil {
		t.Fatal(violation)
	}
}

func TestUnlockWaitsForRewriteThatAnotherThreadContinues(t *testing.T) {
	for name, variant := range map[string]struct{ flags, unlock, maxDuration string }{
		"unlock":    {"0", "fcntl.flock(lock, fcntl.LOCK_UN)", "15"},
		"close":     {"0", "os.close(lock)", "15"},
		"truncated": {"os.O_TRUNC", "fcntl.flock(lock, fcntl.LOCK_UN)", "2"},
	} {
		t.Run(name, func(t *testing.T) {
			useSharedCluster(t).runPython(`
def finish_rewrite():
    for _ in range(20):
        time.sleep(0.02)
        os.write(doc, b"B")
        write_times.append(time.monotonic())
    os.close(doc)

while True:
    write_file(local + "doc", b"A" * 22)
    lock, doc = os.open(local + "lock", os.O_RDWR | os.O_CREAT), os.open(local + "doc", os.O_WRONLY | ` + variant.flags + `)
    run_threads(lambda: os.write(doc, b"B"))
    fcntl.flock(lock, fcntl.LOCK_EX)
    os.write(doc, b"B")
    write_times, writer = [time.monotonic()], threading.Thread(target=finish_rewrite)
    writer.start()
    ` + variant.unlock + `
    with open(remote + "lock") as next_lock:
        fcntl.flock(next_lock, fcntl.LOCK_EX)
        content = read_file(remote + "doc")
    writer.join()
    is_continuous = all(later - earlier < 1 for earlier, later in zip(write_times, write_times[2:]))  # After 1 s, a rewrite counts as finished.
    if is_continuous and write_times[-1] - write_times[0] < ` + variant.maxDuration + `:
        break
require_equal(content, b"B" * 22)`)
		})
	}
}

func TestUnlockWaitsOnlyBrieflyForALoggingThread(t *testing.T) {
	useSharedCluster(t).runPython(`
def measure_unlock(name):
    def log_progress():
        while not stop_event.wait(0.05):
            os.write(log, b"progress")
    write_file(local + name, b"previous")
    log, stop_event, logger = os.open(local + name, os.O_WRONLY | os.O_TRUNC), threading.Event(), threading.Thread(target=log_progress)
    run_threads(lambda: os.write(log, b"start"))
    logger.start()
    fcntl.flock(lock, fcntl.LOCK_EX)
    os.write(log, b"locked")
    start_time = time.monotonic()
    fcntl.flock(lock, fcntl.LOCK_UN)
    stop_event.set()
    return time.monotonic() - start_time

lock = os.open(local + "lock", os.O_RDWR | os.O_CREAT)
assert any(measure_unlock(f"log{index}") < 5 for index in range(8))`)
}

// Two tasks that a runtime runs in one thread make the calls of one task whose lock guards doc.
func TestKnownBugUnlockPublishesRewriteOfAnotherTaskInItsThread(t *testing.T) {
	devclustertest.ExpectViolation(t, "clients/07", useSharedCluster(t).findViolation("AAA", formatInterleavedRewrite(`os.write(doc, b"B")`)))
}
