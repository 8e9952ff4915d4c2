package contract

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/check"
)

func TestStatAfterListingSeesEverySaveThatHasReturned(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	writer, reader := f.Hosts[0], f.Hosts[1]
	for round := range 40 { // a directory gets no lease for a while after one has delayed a save
		directory, path := fmt.Sprint(round), fmt.Sprint(round, "/file")
		require.NoError(t, writer.Mkdir(directory))
		writer.MustWriteFile(path, "x")
		_, err := reader.ReadDirectory(directory)
		require.NoError(t, err)
		var isSaved atomic.Bool
		var save errgroup.Group
		save.Go(func() error {
			defer isSaved.Store(true)
			return writer.WriteFile(path, []byte("xx"))
		})
		for wasSaved := false; !wasSaved; {
			wasSaved = isSaved.Load()
			stat, err := reader.Stat(path)
			if require.NoError(t, err); wasSaved {
				require.NoError(t, save.Wait())
				require.EqualValues(t, 2, stat.Size)
			}
		}
	}
}

func TestSingleLookupInUnusedDirectoryHealsALostEvent(t *testing.T) {
	const directoryCount = 200
	f := e2e.StartMinimalCluster(t, "--scan-rate=1")
	putObjects := func(size int) {
		for index := range directoryCount {
			f.PutObject(fmt.Sprint(index, "/file"), strings.Repeat("x", size))
		}
	}
	sumSizes := func() (sum int64) {
		for index := range directoryCount {
			stat, err := f.Hosts[0].Stat(fmt.Sprint(index, "/file"))
			require.NoError(t, err)
			sum += stat.Size
		}
		return sum
	}
	putObjects(1)
	f.WaitForQueuedEvents(0)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	putObjects(2)
	f.SetStoreFaults(control.Faults{})
	sumSizes()
	time.Sleep(check.ConvergenceLimit) // a poll would itself schedule the checks
	require.EqualValues(t, 2*directoryCount, sumSizes())
}
