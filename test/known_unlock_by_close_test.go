package test

import "testing"

// The bug shows only if the fstat precedes the end of the unlock's wait, so this test logs it.
func TestKnownBugUnlockByCloseSavesRewriteOfAnotherThreadLate(t *testing.T) {
	f := useSharedCluster(t)
	t.Log("violation:", f.findViolation("7", `
write_file(local + "doc", b"VVV")
writer, lock = os.open(local + "doc", os.O_RDWR), os.open(local + "lock", os.O_RDWR | os.O_CREAT)
import concurrent.futures
pool = concurrent.futures.ThreadPoolExecutor()
pool.submit(os.pwrite, writer, b"aaa", 2).result()
fcntl.flock(lock, fcntl.LOCK_SH)
reader = os.open(local + "doc", os.O_RDWR)
os.pwrite(writer, b"qq", 5)
os.close(lock)
print(os.fstat(reader).st_size)
while os.fstat(reader).st_size != 7:
    time.sleep(0.02)`))
	f.waitForTree(tree{"doc": "VVaaaqq", "lock": ""})
}
