package e2e

import (
	"cmp"
	"context"
	"errors"
	"log"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// LongLease keeps a loaded machine from fencing a host in tests that are not about fencing.
var LongLease = []string{"--lease=1m"}

var (
	sharedClusterMutex sync.Mutex
	sharedCluster      *devcluster.Cluster
)

// Main is the TestMain of each package of end-to-end tests.
func Main(m *testing.M) {
	fileagent.ServeIfRequested()
	devclustertest.Main(m)
	if sharedCluster != nil {
		if err := sharedCluster.Stop(); err != nil {
			log.Fatal(err)
		}
		_ = os.RemoveAll(sharedCluster.Config.Directory)
	}
}

// GetExternalStore returns the store that the environment names, or nil for the simulated store.
func GetExternalStore() *devcluster.ExternalStore {
	if os.Getenv("TEST_S3_ENDPOINT") == "" {
		return nil
	}
	return &devcluster.ExternalStore{
		Endpoint:  os.Getenv("TEST_S3_ENDPOINT"),
		Region:    cmp.Or(os.Getenv("TEST_S3_REGION"), "us-east-1"),
		Bucket:    os.Getenv("TEST_S3_BUCKET"),
		AccessKey: os.Getenv("TEST_S3_ACCESS_KEY"),
		SecretKey: os.Getenv("TEST_S3_SECRET_KEY"),
		QueueURL:  os.Getenv("TEST_S3_QUEUE_URL"),
	}
}

func SkipOnExternalStore(t *testing.T) {
	if GetExternalStore() != nil {
		t.Skip("the test injects faults, which needs the simulated store")
	}
}

// RunInParallel is t.Parallel for a test that uses a cluster. All packages share one limit on such tests.
func RunInParallel(t *testing.T) {
	t.Parallel()
	devclustertest.AcquireSlot(t)
}

// UseSharedCluster gives a parallel test its own directory on the cluster that all tests without
// process faults share.
func UseSharedCluster(t *testing.T) *Fixture {
	RunInParallel(t)
	return NewFixture(t, getSharedCluster(t))
}

func getSharedCluster(t *testing.T) *devcluster.Cluster {
	sharedClusterMutex.Lock()
	defer sharedClusterMutex.Unlock()
	if sharedCluster == nil {
		config := devcluster.Config{
			Binary: devclustertest.BuildBinary(t), Hosts: 3, ExternalStore: GetExternalStore(), GatewayArgs: LongLease,
		}
		var err error
		config.Directory, err = os.MkdirTemp("", "duplexfs-shared-")
		require.NoError(t, err)
		if sharedCluster, err = devcluster.Start(context.Background(), config); err != nil {
			require.NoError(t, errors.Join(err, os.RemoveAll(config.Directory)))
		}
	}
	return sharedCluster
}

// StartPrivateCluster gives a parallel test a cluster that it may break. A kill loses unsynced writes.
func StartPrivateCluster(t *testing.T, config devcluster.Config) *Fixture {
	SkipOnExternalStore(t)
	RunInParallel(t)
	config.Hosts, config.FaultInjection = cmp.Or(config.Hosts, 2), true
	return NewFixture(t, devclustertest.Start(t, config))
}
