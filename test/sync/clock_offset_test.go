package sync

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/testbuild"
)

func TestFeedIsCurrentAlthoughTheGatewaysClockIsAheadOfTheStores(t *testing.T) {
	const offset = 10 * time.Minute
	f, clockDirectory := e2e.StartClusterWithSettableClocks(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.WaitForMeasuredFeed()
	require.NoError(t, testbuild.SetClockOffset(clockDirectory, f.Cluster.Gateways[0].PID(), offset))
	// The estimate is that of the previous interval, so the events must span two.
	for index, end := 0, time.Now().Add(5*time.Second); time.Now().Before(end) || index < 20; index++ {
		f.ImportObject(fmt.Sprint("directory", index, "/key"), "content")
		report := f.WaitForClusterStatus(func(*admin.Status) bool { return true })
		require.Less(t, report.FeedLagSeconds, offset.Seconds()/2)
	}
}
