package operations

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/bench/sessionhost"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// floodHost creates files from threadCount threads until ctx ends, and returns their names.
func floodHost(ctx context.Context, t *testing.T, host bench.Host, stem string, threadCount int) (names []string) {
	var mutex sync.Mutex
	var threads sync.WaitGroup
	var fileCount atomic.Int64
	for range threadCount {
		threads.Go(func() {
			for ctx.Err() == nil {
				name := fmt.Sprint(stem, fileCount.Add(1))
				err := host.CreateFile(name, func(file bench.OpenFile) error { return file.Save([]byte(name), 0) })
				if !assert.NoError(t, err) {
					return
				}
				mutex.Lock()
				names = append(names, name)
				mutex.Unlock()
			}
		})
	}
	threads.Wait()
	return names
}

func TestOverloadIsReportedAndStopsNeitherLocksNorTheFeed(t *testing.T) {
	const floodingHostCount, threadCount = 12, 200
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 3, Stores: 1})
	f.Hosts[0].MustWriteFile("ledger", "")
	f.Hosts[0].RunScript("mkdir flood")
	cores, err := bench.ListCores()
	require.NoError(t, err)
	core := cores[rand.N(len(cores))]
	for _, gateway := range f.Cluster.Gateways {
		require.NoError(t, bench.SetProcessCores(gateway.PID(), []int{core}))
	}
	names := make([][]string, floodingHostCount)
	err = sessionhost.WithHosts(t.Context(), &f.Cluster.Info, floodingHostCount, func(hosts []bench.Host) error {
		ctx, stopFlood := context.WithCancel(t.Context())
		var floods sync.WaitGroup
		defer floods.Wait()
		defer stopFlood()
		for index, host := range hosts {
			stem := fmt.Sprint(f.Directory, "/flood/", index, "-")
			floods.Go(func() { names[index] = floodHost(ctx, t, host, stem, threadCount) })
		}
		report := f.WaitForClusterProblem("is overloaded: ")
		assert.Contains(t, strings.Join(report.Actions, " "), "Add gateways or cores")
		for _, host := range []int{0, 1, 0, 1} {
			f.Hosts[host].RunScript("flock ledger sh -c 'echo -n x >> ledger'")
		}
		f.ImportObject("scan", "imported")
		f.WaitForObject("ledger", "xxxx")
		return nil
	})
	require.NoError(t, err)
	for _, gateway := range f.Cluster.Gateways {
		require.NoError(t, bench.SetProcessCores(gateway.PID(), cores))
	}
	f.WaitForClusterStatus(func(report *admin.Status) bool { return report.IsHealthy })
	var expected []string
	for _, hostNames := range names {
		for _, name := range hostNames {
			expected = append(expected, strings.TrimPrefix(name, f.Directory+"/flood/"))
		}
	}
	slices.Sort(expected)
	actual, err := bench.ListDirectory(f.Hosts[1].Directory + "/flood")
	require.NoError(t, err)
	require.NoError(t, bench.CompareNames(actual, expected))
}
