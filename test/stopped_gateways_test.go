package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

const outageShardCount = 8

// startOutageCluster returns a fixture at the root of the bucket, and a directory on each shard, by its index.
func startOutageCluster(t *testing.T, gatewayCount int, arguments ...string) (*fixture, []string) {
	f := startPrivateCluster(t, devcluster.Config{
		Gateways: gatewayCount, Stores: 1, Hosts: 4,
		GatewayArgs: append(arguments, fmt.Sprint("--shards=", outageShardCount)),
	})
	t.Cleanup(f.cluster.KillAll) // Without a quorum, each gateway would wait for the handover of its shards.
	f.directory, f.bucket = "", s3client.New(&f.cluster.Info, "")
	for index := range f.hosts {
		f.hosts[index] = f.startProcess(index)
	}
	prefixes := make([]string, outageShardCount+1)
	for shard := range statemachine.ShardID(outageShardCount) {
		prefixes[shard+1] = findChildOnShard("", shard+1)
		f.importObject(prefixes[shard+1]+"scan", "old")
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
func (f *fixture) requireService(host *process, name, prefix, otherPrefix string) {
	f.t.Helper()
	host.runScript(fmt.Sprintf("cd %s && ls -l && cat scan && echo -n saved > %s.tmp && mv %[2]s.tmp %[2]s && "+
		"flock %[2]s sh -c 'echo -n , >> %[2]s' && echo -n moved > %[2]s.a && mv %[2]s.a ../%[3]s && "+
		"echo > %[2]s.b && rm %[2]s.b", prefix, name, otherPrefix))
	f.putObject(prefix+name+".put", "put")
	f.waitForObject(prefix+name, "saved,")
	f.waitForObject(otherPrefix+name+".a", "moved")
	f.waitUntil(func() error {
		_, err := host.ReadFile(prefix + name + ".put")
		return err
	})
}

func (f *fixture) addHostProcess() *process {
	mount, err := f.cluster.AddHost(f.t.Context())
	require.NoError(f.t, err)
	return f.startProcessOnMount(mount.MountPath)
}

func TestThreeOfSevenGatewaysStopNoOperation(t *testing.T) {
	f, prefixes := startOutageCluster(t, 7)
	for _, gateway := range f.cluster.Gateways[1:4] {
		gateway.Kill()
	}
	hosts := append(f.hosts, f.addHostProcess())
	for shard := 1; shard <= outageShardCount; shard++ {
		otherShard := shard%outageShardCount + 1
		f.requireService(hosts[shard%len(hosts)], fmt.Sprint("f", shard), prefixes[shard], prefixes[otherShard])
	}
}

func TestStoppedShardStopsOnlyItsOwnDirectories(t *testing.T) {
	f, prefixes := startOutageCluster(t, 9, "--replicas=3")
	// Shard N is on the gateways at the indexes N to N+2, so this stops the system shard and the shards 2 and 4.
	for _, index := range []int{0, 2, 4, 6} {
		f.cluster.Gateways[index].Kill()
	}
	served := []int{1, 3, 5, 6, 7, 8}
	hosts := f.hosts
	for range served { // Each asks a random shard for its lease first.
		hosts = append(hosts, f.addHostProcess())
	}
	for index, host := range hosts {
		shard, otherShard := served[index%len(served)], served[(index+1)%len(served)]
		f.requireService(host, fmt.Sprint("f", index), prefixes[shard], prefixes[otherShard])
	}
	f.waitForClusterStatus(func(report *admin.Status) bool {
		return report.Serving.Reason == "File operations fail on 2 of 8 data shards."
	})
}
