package locks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestNewLeaseOfARunningMountHasItsOwnDuration(t *testing.T) {
	f, setPartitioned := e2e.StartClusterWithShortTimeout(t, []string{"--lease=12s"})
	const holdLock = `
def take_lock():
    global descriptor
    descriptor = os.open("ledger", os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.pread(descriptor, 3, 0)
while get_errno(take_lock):
    get_errno(os.closerange, 3, 100)
    time.sleep(0.1)
suspend_program()
require_equal(get_errno(os.pread, descriptor, 3, 0), errno.EIO)`
	f.Hosts[1].MustWriteFile("ledger", "old")
	gateway := f.Cluster.Gateways[0]
	gateway.Stop()
	gateway.Args = append(gateway.Args, "--lease=3s")
	require.NoError(t, gateway.Restart(t.Context()))
	for range 2 { // The first round replaces the lease of 12 s.
		holder := f.StartSuspendedPython(holdLock)
		setPartitioned(true)
		f.WaitUntil(func() error {
			_, err := f.Hosts[1].TryScript("flock --nonblock ledger true")
			return err
		})
		require.NoError(t, holder.FinishScript())
		setPartitioned(false)
	}
}
