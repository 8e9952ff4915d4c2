package locks

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestLockSurvivesMoreBlockedReadsThanAHostHasCalls(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Hosts: 1, Stores: 1, GatewayArgs: []string{"--lease", "15s"},
	})
	for index := range 1200 {
		f.PutObject(fmt.Sprint("documents/", index), e2e.GenerateContent(1, 140_000))
	}
	f.RunTool("sync", "/")
	script := f.StartSuspendedScript("ulimit -n 4096; " + e2e.FormatPython(`
lock = os.open("lock", os.O_RDWR | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX)
os.write(lock, b"saved")
descriptors = [os.open(f"documents/{index}", os.O_RDWR) for index in range(1200)]
threads = [threading.Thread(target=os.pread, args=[descriptor, 1, 139_000]) for descriptor in descriptors]
suspend()
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
os.fsync(lock)`))
	f.ApplyToGateways(control.Rule{
		Action: control.Blackhole, Operations: []string{"GetObject"}, KeyPrefix: f.Bucket.Prefix + "document",
	})
	result := make(chan error)
	go func() { result <- script.FinishScript() }()
	time.Sleep(25 * time.Second)
	f.SetStoreFaults(control.Faults{})
	require.NoError(t, <-result)
	f.WaitForObject("lock", "saved")
}
