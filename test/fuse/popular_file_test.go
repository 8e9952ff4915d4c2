package fuse

import (
	"fmt"
	"strings"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// An open that is not overtaken needs a lookup and its repetition, before and after one ESTALE.
func TestKnownBugOpensOfAPopularFileRepeatTheirLookups(t *testing.T) {
	const openCount, maxLookupsPerOpen = 32 * 10, 4
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease, MountArgs: []string{"--log-requests"},
	})
	attemptIndex := 0
	devclustertest.ExpectRepeatedViolation(t, "popular file", func() error {
		attemptIndex++
		name := fmt.Sprintf(`"popular-%d"`, attemptIndex)
		f.RunPython(`
import multiprocessing
path, barrier = local + ` + name + `, multiprocessing.Barrier(32)
write_file(path, b"content")

def open_repeatedly():
    barrier.wait()
    for _ in range(10):
        read_file(path)

join_processes([start_process(open_repeatedly) for _ in range(32)])`)
		lookupCount := strings.Count(f.Cluster.Hosts[0].ReadLogTail(1_000_000), name)
		if lookupCount > maxLookupsPerOpen*openCount {
			return fmt.Errorf("%d opens have made %d lookups", openCount, lookupCount)
		}
		return nil
	})
}
