package operations

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

const outageShardCount = 8

// startOutageCluster returns a fixture at the root of the bucket, and a directory on each shard, by its index.
func startOutageCluster(t *testing.T, gatewayCount int, arguments ...string) (*e2e.Fixture, []string) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: gatewayCount, Stores: 1, Hosts: 4,
		GatewayArgs: append(arguments, fmt.Sprint("--shards=", outageShardCount)),
	})
	t.Cleanup(f.Cluster.KillAll) // Without a quorum, each gateway would wait for the handover of its shards.
	f.Directory, f.Bucket = "", s3client.New(&f.Cluster.Info, "")
	for index := range f.Hosts {
		f.Hosts[index] = f.StartProcess(index)
	}
	prefixes := make([]string, outageShardCount+1)
	for shard := range statemachine.ShardID(outageShardCount) {
		prefixes[shard+1] = findChildOnShard("", shard+1)
		f.ImportObject(prefixes[shard+1]+"scan", "old")
	}
	return f, prefixes
}

func findChildOnShard(parent string, shard statemachine.ShardID) string {
	for index := 0; ; index++ {
		prefix := fmt.Sprint(parent, "d", index, "/")
		if keytable.GetShard(prefix, outageShardCount) == shard {
			return prefix
		}
	}
}

// requireService makes each kind of change in prefix, and renames a file from there into otherPrefix.
func requireService(f *e2e.Fixture, host *e2e.Process, name, prefix, otherPrefix string) {
	f.T.Helper()
	host.RunScript(fmt.Sprintf("cd %s && ls -l && cat scan && echo -n saved > %s.tmp && mv %[2]s.tmp %[2]s && "+
		"flock %[2]s sh -c 'echo -n , >> %[2]s' && echo -n moved > %[2]s.a && mv %[2]s.a ../%[3]s && "+
		"echo > %[2]s.b && rm %[2]s.b", prefix, name, otherPrefix))
	f.PutObject(prefix+name+".put", "put")
	f.WaitForObject(prefix+name, "saved,")
	f.WaitForObject(otherPrefix+name+".a", "moved")
	f.WaitUntil(func() error {
		_, err := host.ReadFile(prefix + name + ".put")
		return err
	})
}

func addHostProcess(f *e2e.Fixture) *e2e.Process {
	mount, err := f.Cluster.AddHost(f.T.Context())
	require.NoError(f.T, err)
	return f.StartProcessOnMount(mount.MountPath)
}

func TestThreeOfSevenGatewaysStopNoOperation(t *testing.T) {
	f, prefixes := startOutageCluster(t, 7)
	for _, gateway := range f.Cluster.Gateways[1:4] {
		gateway.Kill()
	}
	hosts := append(f.Hosts, addHostProcess(f))
	for shard := 1; shard <= outageShardCount; shard++ {
		otherShard := shard%outageShardCount + 1
		requireService(f, hosts[shard%len(hosts)], fmt.Sprint("f", shard), prefixes[shard], prefixes[otherShard])
	}
}

func TestStoppedShardStopsOnlyItsOwnDirectories(t *testing.T) {
	f, prefixes := startOutageCluster(t, 9, "--replicas=3")
	// Shard N is on the gateways at the indexes N to N+2, so this stops the system shard and the shards 2 and 4.
	for _, index := range []int{0, 2, 4, 6} {
		f.Cluster.Gateways[index].Kill()
	}
	served := []int{1, 3, 5, 6, 7, 8}
	hosts := f.Hosts
	for range served { // Each asks a random shard for its lease first.
		hosts = append(hosts, addHostProcess(f))
	}
	for index, host := range hosts {
		shard, otherShard := served[index%len(served)], served[(index+1)%len(served)]
		requireService(f, host, fmt.Sprint("f", index), prefixes[shard], prefixes[otherShard])
	}
	f.WaitForClusterStatus(func(report *admin.Status) bool {
		return report.Serving.Reason == "File operations fail on 2 of 8 data shards."
	})
}
