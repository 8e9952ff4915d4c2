package e2e

import (
	"crypto/rand"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/ownership"
	"duplexfs.dev/duplexfs/internal/s3sim/s3simtest"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
	"duplexfs.dev/duplexfs/internal/testing/verify/testbuild"
)

// StartClusterWithShortTimeout makes the mount of AddHostWithShortTimeout f.Hosts[0]. setPartitioned separates it from
// the gateway.
func StartClusterWithShortTimeout(t *testing.T, gatewayArgs []string) (f *Fixture, setPartitioned func(bool)) {
	f = StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: gatewayArgs})
	f.Hosts = []*Process{f.AddHostWithShortTimeout(), f.Hosts[0]}
	return f, func(isPartitioned bool) {
		var blocked []*devcluster.Process
		if isPartitioned {
			blocked = f.Cluster.Gateways
		}
		require.NoError(t, f.Cluster.Hosts[1].SetBlockedPeers(t.Context(), blocked, blocked))
	}
}

// StartMinimalCluster gives a test one gateway, one store node and one host, whose requests it can count.
func StartMinimalCluster(t *testing.T, gatewayArguments ...string) *Fixture {
	return StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append(gatewayArguments, LongLease...),
	})
}

// StartClusterWithoutEagerImports returns once its gateway imports the new keys of the directory "in", which has mode,
// from their events.
func StartClusterWithoutEagerImports(t *testing.T, mode string) *Fixture {
	SkipUnlessRoot(t)
	f := StartMinimalCluster(t, "--eager-import-rate=0", "--scan-rate=1")
	f.Hosts[0].RunScript("mkdir -m " + mode + " in")
	f.RunTool("sync", f.Directory)
	f.WaitForImportsFromEvents("in/")
	return f
}

// StartDistantCluster widens the windows between the requests of one system call.
func StartDistantCluster(t *testing.T) *Fixture {
	return StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, RoundTrip: 2 * time.Millisecond, GatewayArgs: LongLease,
	})
}

// UseUnownedPrefix gives a parallel test a prefix that no cluster owns, on the external store or a simulated one.
func UseUnownedPrefix(t *testing.T) devcluster.ExternalStore {
	RunInParallel(t)
	store := GetExternalStore()
	if store == nil {
		simulated := s3simtest.Start(t, s3simtest.Options{})
		store = &devcluster.ExternalStore{
			Endpoint: simulated.Endpoint, Region: s3simtest.Region, Bucket: s3simtest.Bucket,
			AccessKey: simulated.Root.AccessKey, SecretKey: simulated.Root.SecretKey,
		}
	}
	store.Prefix = rand.Text() + "/"
	return *store
}

// MakeClusterConfig describes a small cluster that serves subprefix of the prefix of store.
func MakeClusterConfig(store devcluster.ExternalStore, subprefix string) devcluster.Config {
	store.Prefix += subprefix
	return devcluster.Config{Gateways: 1, Hosts: 1, ExternalStore: &store, GatewayArgs: []string{"--shards=2"}}
}

func IsOwnershipRequest(request *http.Request) bool {
	return strings.HasSuffix(request.URL.Path, ownership.RecordKey)
}

func StartSmallCluster(t *testing.T) *Fixture {
	SkipUnlessRoot(t)
	return StartPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 1, Stores: 1, GatewayArgs: LongLease})
}

// StartClusterWithSettableClocks returns the directory for testbuild.SetClockOffset.
func StartClusterWithSettableClocks(t *testing.T, config devcluster.Config) (f *Fixture, clockDirectory string) {
	clockDirectory, config.Binary = t.TempDir(), os.Getenv("DUPLEXFS_TEST_BINARY")
	if config.Binary == "" {
		config.Binary = filepath.Join(t.TempDir(), "duplexfs")
		require.NoError(t, testbuild.BuildPackage(t.Context(), "duplexfs.dev/duplexfs/cmd/duplexfs", config.Binary))
	}
	config.Hosts, config.GatewayArgs, config.Env = 1, append(config.GatewayArgs, LongLease...), []string{
		testbuild.ClockVariable + "=" + clockDirectory,
	}
	return StartPrivateCluster(t, config), clockDirectory
}

func StartDistantGateways(t *testing.T) *Fixture {
	f := StartPrivateCluster(t, devcluster.Config{
		Gateways: 3, Stores: 1, Hosts: 2, RoundTrip: 4 * time.Millisecond, GatewayArgs: LongLease,
	})
	f.WaitForMeasuredFeed()
	return f
}

// StartClusterWithUnlistedDirectory uses a bucket with a key, because in an empty one every directory is listed.
func StartClusterWithUnlistedDirectory(t *testing.T) *Fixture {
	SkipOnExternalStore(t)
	RunInParallel(t)
	layer := simdata.Layer{Count: 1, SizeDivisor: 1}
	cluster := devclustertest.Start(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, BaseLayer: layer, GatewayArgs: LongLease, FaultInjection: true,
	})
	unlisted := path.Dir(layer.GetKey(0))
	return &Fixture{T: t, Cluster: cluster, Directory: unlisted, Bucket: s3client.New(&cluster.Info, unlisted+"/")}
}

// StartSuccessorCluster kills the gateways, and gives f a host of a new cluster on the same bucket.
func (f *Fixture) StartSuccessorCluster() *devcluster.Cluster {
	for _, gateway := range f.Cluster.Gateways {
		gateway.Kill()
	}
	info := &f.Cluster.Info
	store := &devcluster.ExternalStore{
		Endpoint: info.S3Endpoint, Region: "us-east-1", Bucket: info.Bucket, AccessKey: info.AccessKey,
		SecretKey: info.SecretKey,
	}
	successor := devclustertest.Start(f.T, devcluster.Config{
		Gateways: 1, Hosts: 1, ExternalStore: store, Transfer: devcluster.TransferAtOnce, GatewayArgs: LongLease,
	})
	f.Hosts = []*Process{f.StartProcessOnMount(successor.Info.Mounts[0].Path)}
	return successor
}

// StartClusterWithoutTracing starts mounts that may not inspect their callers, which have a capability that they lack.
func StartClusterWithoutTracing(t *testing.T) *Fixture {
	return StartDistantClusterWithoutTracing(t, 0)
}

// StartDistantClusterWithoutTracing is StartClusterWithoutTracing with roundTrip between the mounts and the gateway.
func StartDistantClusterWithoutTracing(t *testing.T, roundTrip time.Duration) *Fixture {
	wrapper := WrapBinaryWithoutTracing(t)
	return StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Binary: wrapper, MountArgs: []string{"--allow-other=false"}, RoundTrip: roundTrip,
	})
}

// WrapBinaryWithoutTracing returns a program that runs duplexfs without CAP_SYS_PTRACE. Its mounts need
// --allow-other=false.
func WrapBinaryWithoutTracing(t *testing.T) string {
	SkipUnlessRoot(t)
	wrapper := filepath.Join(t.TempDir(), "duplexfs")
	script := "#!/bin/sh\nexec setpriv --bounding-set=-sys_ptrace " + devclustertest.BuildBinary(t) + ` "$@"`
	// A fork of this process would keep the file busy.
	require.NoError(t, exec.Command("sh", "-c", `printf %s "$1" > "$0" && chmod +x "$0"`, wrapper, script).Run())
	return wrapper
}
