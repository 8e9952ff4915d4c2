package operations

import (
	"encoding/json"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/platform/disk"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestRepairAvoidsGatewayWithFullDisk(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 5, Hosts: 1, Stores: 1, GatewayArgs: []string{"--replicas=3", "--repair-delay=5s"},
	})
	const fullIndex, lostIndex = 3, 4
	before := f.WaitForClusterStatus(func(report *admin.Status) bool { return report.IsHealthy })
	require.NoError(t, f.Cluster.Gateways[fullIndex].SetDiskFault(disk.Faults{Full: true, AllocatedSuffix: ".log"}))
	f.WaitForClusterProblem("is full")
	f.Cluster.Gateways[lostIndex].Kill()
	// A shard that has a replica on the lost gateway has two others, so a gateway with space can take it.
	f.WaitForClusterStatus(func(report *admin.Status) bool {
		return report.Nodes[lostIndex].ReplicaCount == 0 &&
			report.Nodes[fullIndex].ReplicaCount <= before.Nodes[fullIndex].ReplicaCount
	})
}

func TestStatusIsNotHealthyBesideAnImpairedGateway(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
	f.SetStoreFaults(control.Faults{
		Rules: []control.Rule{{Action: control.Deny, AccessKeys: []string{f.Cluster.Gateways[2].AccessKey}}},
	})
	waitForShardHandover(f, 2)
	f.SetStoreFaults(control.Faults{})
	report := f.WaitForClusterStatus(func(report *admin.Status) bool { return report.IsHealthy })
	require.False(t, slices.ContainsFunc(report.Nodes, func(node shard.NodeOverview) bool {
		return node.Health == "impaired"
	}), "%+v", report.Nodes)
}

func TestStatusNamesTheExpiredCertificateOfAGateway(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
	gateway := f.Cluster.Gateways[2]
	credentials, err := pki.LoadCredentials(gateway.TLSDirectory)
	require.NoError(t, err)
	expired, err := f.Cluster.Authority.IssueBundle(credentials.Identity(), -time.Minute)
	require.NoError(t, err)
	require.NoError(t, expired.Save(gateway.TLSDirectory))
	actions := strings.Join(f.WaitForClusterProblem("certificate has expired").Actions, "\n")
	require.Contains(t, actions, "certificate of gateway 3")
	require.NotContains(t, actions, "Start gateway")
}

func TestReadOnlyTLSDirectoryGetsNoCertificate(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 1, Stores: 1})
	gateway, tlsDirectory := f.Cluster.Gateways[0], t.TempDir()
	require.NoError(t, f.Cluster.Authority.Save(gateway.TLSDirectory))
	bundle, err := f.Cluster.Authority.IssueBundle(pki.Identity{Role: pki.RoleHost, Name: "read-only"}, time.Hour)
	require.NoError(t, err)
	require.NoError(t, bundle.Save(tlsDirectory))
	renewCertificate := func() (string, error) {
		output, err := exec.CommandContext(t.Context(), f.Cluster.Config.Binary, "certificate", "renew", "--gateways",
			gateway.Address, "--tls-dir", tlsDirectory).CombinedOutput()
		return string(output), err
	}
	listSerials := func() []string {
		var holders []struct {
			Name    string
			Serials []string
		}
		require.NoError(t, json.Unmarshal([]byte(f.RunTool("certificate", "list")), &holders))
		for _, holder := range holders {
			if holder.Name == "read-only" {
				return holder.Serials
			}
		}
		return nil
	}
	output, err := renewCertificate()
	require.NoError(t, err, output)
	expected := listSerials()
	require.Len(t, expected, 2)

	require.NoError(t, unix.Mount(tlsDirectory, tlsDirectory, "", unix.MS_BIND, ""))
	defer func() { require.NoError(t, unix.Unmount(tlsDirectory, unix.MNT_DETACH)) }()
	require.NoError(t, unix.Mount("", tlsDirectory, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	output, err = renewCertificate()
	require.Error(t, err)
	require.Equal(t, expected, listSerials())
	require.Contains(t, output, "not writable")
}
