package differential

import (
	"context"
	"flag"
	"sync"
	"testing"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

var takeoverInterval = flag.Duration("takeover-interval", 0,
	"replace the process of each mount this often, which must change no result")

// startTakeovers runs until the end of the test, if -takeover-interval is set.
func startTakeovers(t *testing.T, cluster *devcluster.Cluster) {
	var hosts sync.WaitGroup
	t.Cleanup(hosts.Wait)
	for _, host := range cluster.Hosts {
		hosts.Go(func() {
			count := 0
			for ; *takeoverInterval > 0 && clock.Sleep(t.Context(), *takeoverInterval) == nil; count++ {
				err := host.TakeOver(context.Background())
				if err != nil {
					t.Error(err)
				}
			}
			t.Logf("%s was taken over %d times", host.Name, count)
		})
	}
}
