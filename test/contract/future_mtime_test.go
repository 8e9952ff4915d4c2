package contract

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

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
