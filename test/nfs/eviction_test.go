package nfs

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestFileHandlesSurviveEviction(t *testing.T) {
	f := newClusterFixture(t, devcluster.Config{
		Gateways: 1, NFSExport: devcluster.LoopbackExport, GatewayArgs: []string{"--state-limit=1KiB", "--shards=3"},
	})
	require.NoError(t, os.MkdirAll(f.getPath("claims/c0"), 0o777))
	for index := range 30 {
		f.writeFile(fmt.Sprintf("claims/c0/d%d", index), "saved")
	}
	user := f.mountHost(0)
	user.runSource(`
		os.chdir("claims/c0")
		reader, writer = os.open("d0", os.O_RDONLY), os.open("d1", os.O_RDWR)
		describe = lambda: [(name, os.stat(name).st_ino, os.stat(name).st_ctime_ns) for name in sorted(os.listdir())]
		expected = describe()`)

	f.waitUntil(func() error {
		const maxEvictableBytes = 2000 // That is less than 4 files.
		output, _ := exec.CommandContext(t.Context(), f.cluster.Config.Binary,
			"status", "--json", "--cluster", f.cluster.InfoPath()).Output()
		state := gjson.GetBytes(output, "state")
		evictableBytes := state.Get("resident_bytes").Int()
		for _, pinned := range state.Get("unevictable_bytes").Map() {
			evictableBytes -= pinned.Int()
		}
		if state.Get("evicted_bytes").Int() < 5*maxEvictableBytes || evictableBytes > maxEvictableBytes {
			return fmt.Errorf("the state is %s", state.Raw)
		}
		return nil
	})
	f.cluster.Gateways[0].Kill()
	require.NoError(t, f.cluster.Gateways[0].Restart(t.Context()))

	user.runSource(`
		assert_equal(os.read(reader, 100), b"saved")
		assert_equal(describe(), expected)
		os.write(writer, b"SAVED")
		os.close(writer)`)
	f.waitForObject("claims/c0/d1", "SAVED")
	require.Empty(t, f.listConflictCopies())
}
