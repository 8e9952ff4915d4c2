package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/platform/disk"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// stripedFileBytes is a size whose stripes go to each of three gateways.
const stripedFileBytes = 16 << 20

// waitForShardHandover waits until any of the gateways with the given indexes leads no shard.
func waitForShardHandover(f *e2e.Fixture, indexes ...int) {
	f.T.Helper()
	f.WaitForClusterStatus(func(report *admin.Status) bool {
		return slices.ContainsFunc(indexes, func(index int) bool { return report.Nodes[index].LeaderCount == 0 })
	})
}

// exchangeFiles adds to expected a save and a PUT in directories of all shards, and waits until both sides have them.
func exchangeFiles(f *e2e.Fixture, expected e2e.Tree, name string) {
	f.T.Helper()
	for index := range 24 {
		directory := fmt.Sprint(name, index)
		require.NoError(f.T, f.Hosts[0].Mkdir(directory))
		f.Hosts[0].MustWriteFile(directory+"/saved", name)
		f.PutObject(directory+"/put", name)
		expected[directory+"/saved"], expected[directory+"/put"] = name, name
	}
	f.WaitForTree(expected)
}

// Gateway 0 runs the controller, which sees only its own links.
func TestBothSidesConvergeWhileOneLinkIsCut(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]int{"to the controller": 0, "between other gateways": 1} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
			peers := f.Cluster.Gateways[2:]
			require.NoError(t, f.Cluster.Gateways[first].SetBlockedPeers(t.Context(), peers, peers))
			expected := e2e.Tree{"large": e2e.GenerateContent(1, stripedFileBytes)}
			f.Hosts[0].MustWriteFile("large", expected["large"])
			exchangeFiles(f, expected, "during")
			waitForShardHandover(f, first, 2)
			f.WaitForClusterProblem("cannot connect to gateway")

			require.NoError(t, f.Cluster.Gateways[first].SetBlockedPeers(t.Context(), nil, nil))
			f.WaitForClusterStatus(func(report *admin.Status) bool {
				return report.IsHealthy && report.Nodes[2].LeaderCount > 0
			})
		})
	}
}

func TestCutLinkIsAvoidedWhileAllGatewaysAreImpaired(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]int{"to the controller": 0, "between other gateways": 1} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
			f.ImportObject("large", e2e.GenerateContent(1, stripedFileBytes))
			f.ApplyToGateways(control.Rule{Action: control.Deny, Operations: []string{"GetObject"}})
			f.WaitForClusterStatus(func(report *admin.Status) bool {
				_, _ = f.Hosts[0].ReadFile("large") // shows the fault to the gateways
				return strings.Count(report.FormatHealth(), "cannot download") == 3 && report.Nodes[first].LeaderCount > 0 &&
					report.Nodes[2].LeaderCount > 0
			})
			peers := f.Cluster.Gateways[2:]
			require.NoError(t, f.Cluster.Gateways[first].SetBlockedPeers(t.Context(), peers, peers))
			waitForShardHandover(f, first, 2)
			f.Hosts[0].RunScript("for index in {1..24}; do mkdir $index; echo -n saved >new; mv new $index/file; done")
			for index := 1; index <= 24; index++ {
				f.WaitForObject(fmt.Sprint(index, "/file"), "saved")
			}
		})
	}
}

func TestLargeSaveAvoidsGatewayWithoutPeers(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
	// The host learns of the isolation of a gateway that leads its lease or its directory. One of three leads neither.
	for index, gateway := range f.Cluster.Gateways {
		f.WaitForClusterStatus(func(report *admin.Status) bool {
			return report.IsHealthy &&
				min(report.Nodes[0].LeaderCount, report.Nodes[1].LeaderCount, report.Nodes[2].LeaderCount) >= 3
		})
		mount, err := f.Cluster.AddHost(t.Context())
		require.NoError(t, err)
		host := f.StartProcessOnMount(mount.MountPath)
		require.NoError(t, gateway.SetBlockedPeers(t.Context(), f.Cluster.Gateways, f.Cluster.Gateways))
		content := e2e.GenerateContent(1, stripedFileBytes+index)
		host.MustWriteFile(gateway.Name, content)
		f.Hosts[0].RequireContent(gateway.Name, content)
		require.NoError(t, gateway.SetBlockedPeers(t.Context(), nil, nil))
	}
}

func TestReadsAvoidGatewayThatTheBucketRefuses(t *testing.T) {
	t.Parallel()
	for name, operations := range map[string][]string{"all requests": nil, "downloads": {"GetObject"}} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
			content := e2e.GenerateContent(1, stripedFileBytes)
			f.ImportObject("first", content)
			f.ImportObject("second", content)
			f.SetStoreFaults(control.Faults{
				Rules: []control.Rule{
					{Action: control.Deny, Operations: operations, AccessKeys: []string{f.Cluster.Gateways[2].AccessKey}},
				},
			})
			_, _ = f.Hosts[0].ReadFile("first") // shows the fault to the gateway
			waitForShardHandover(f, 2)
			f.Hosts[0].RequireContent("second", content)
		})
	}
}

func TestGatewayThatCannotUploadHandsOverItsShards(t *testing.T) {
	t.Parallel()
	for _, action := range []control.Action{control.Blackhole, control.Throttle} {
		t.Run(string(action), func(t *testing.T) {
			f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
			rule := control.Rule{
				Action: action, Operations: []string{"PutObject", "UploadPart"},
				AccessKeys: []string{f.Cluster.Gateways[2].AccessKey},
			}
			f.SetStoreFaults(control.Faults{Rules: []control.Rule{rule}})
			exchangeFiles(f, e2e.Tree{}, "during")
			f.WaitForClusterProblem("gateway 3 cannot upload")
			f.SetStoreFaults(control.Faults{})
			f.WaitForClusterStatus(func(report *admin.Status) bool {
				return report.IsHealthy && report.Nodes[2].LeaderCount > 0
			})
		})
	}
}

func TestGatewayWithFullDiskAndWorkingLogHandsOverItsShards(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
	require.NoError(t, f.Cluster.Gateways[0].SetDiskFault(disk.Faults{Full: true, AllocatedSuffix: ".log"}))
	expected := e2e.Tree{}
	exchangeFiles(f, expected, "before")
	waitForShardHandover(f, 0)
	exchangeFiles(f, expected, "after")
	require.Contains(t, f.WaitForClusterProblem("is full").Actions, "Free disk space on gateway 1.")
}

func TestReadsAvoidGatewayWhoseDiskReadsBlock(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Stores: 1})
	f.ApplyToGateways(control.Rule{
		Action: control.Throttle, KeyPrefix: f.Bucket.Prefix + "large",
		Operations: []string{"PutObject", "CreateMultipartUpload"},
	})
	content := e2e.GenerateContent(1, stripedFileBytes)
	f.Hosts[0].MustWriteFile("large", content)
	f.RunTool("node", "wait")

	// The open of a FIFO blocks in the kernel, as a read of a failing disk does.
	gateway := f.Cluster.Gateways[0]
	defer gateway.Kill()
	paths, err := filepath.Glob(filepath.Join(gateway.DataDirectory, "chunks-v1", "*", "*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600)))
	}
	f.Hosts[1].RequireContent("large", content)
	require.Zero(t, f.WaitForClusterProblem("has been blocked").Nodes[0].LeaderCount)
}

func TestStatusReportsFailingDownloads(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 1, Stores: 1})
	f.ImportObject("document", e2e.GenerateContent(1, 200_000))
	f.ApplyToGateways(control.Rule{Action: control.Deny, Operations: []string{"GetObject"}})
	_, err := f.Hosts[0].ReadFile("document")
	require.ErrorIs(t, err, syscall.EACCES)
	require.Equal(t, "partly", f.WaitForClusterProblem("gateway 1 cannot download").Serving.Value)
	f.SetStoreFaults(control.Faults{})
	f.WaitForClusterStatus(func(report *admin.Status) bool { return report.IsHealthy })
}

func TestStatusReportsLateImports(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 1, Stores: 1})
	f.PutObject("first", "imported")
	f.WaitForTree(e2e.Tree{"first": "imported"})
	f.ApplyToGateways(control.Rule{
		Action: control.Throttle, Operations: []string{"HeadObject"}, KeyPrefix: f.Bucket.Prefix,
	})
	f.PutObject("second", "blocked")
	report := f.WaitForClusterProblem("imports are")
	require.Equal(t, "no", report.InSync.Value)
	require.NotContains(t, report.FormatHealth(), "change feed")
}

func TestGatewayWithSlowBucketRequestsHandsOverItsShards(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
	f.WaitForClusterStatus(func(report *admin.Status) bool { return report.Nodes[2].LeaderCount > 0 })
	delay := control.Rule{
		Action: control.Delay, Delay: 6 * time.Second, AccessKeys: []string{f.Cluster.Gateways[2].AccessKey},
	}
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{delay}})
	f.WaitForClusterProblem("gateway 3 has no contact")
	waitForShardHandover(f, 2)
	for start := time.Now(); time.Since(start) < 3*delay.Delay; time.Sleep(time.Second) {
		f.WaitForClusterStatus(func(report *admin.Status) bool {
			require.NotEqual(t, "up", report.Nodes[2].Health, "a late answer has ended the impairment")
			return true
		})
	}
	exchangeFiles(f, e2e.Tree{}, "during")
}

func TestGatewayThatCannotListHandsOverItsShards(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
	rule := control.Rule{
		Action: control.Deny, Operations: []string{"ListObjectsV2", "ListObjectVersions"},
		AccessKeys: []string{f.Cluster.Gateways[2].AccessKey},
	}
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{rule}})
	exchangeFiles(f, e2e.Tree{}, "during")
	f.WaitForClusterProblem("gateway 3 cannot list")
	f.WaitForClusterStatus(func(report *admin.Status) bool { return report.Nodes[2].Health == "impaired" })
	waitForShardHandover(f, 2)
	f.SetStoreFaults(control.Faults{})
	f.WaitForClusterStatus(func(report *admin.Status) bool { return report.IsHealthy && report.Nodes[2].LeaderCount > 0 })
}

func TestGatewayWithMostlyFailingRequestsRegainsNoShard(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
	f.SetStoreFaults(control.Faults{
		Rules: []control.Rule{
			{Action: control.Fail, Probability: 0.9, AccessKeys: []string{f.Cluster.Gateways[2].AccessKey}},
		},
	})
	f.WaitForClusterProblem("most bucket requests of gateway 3 fail")
	waitForShardHandover(f, 2)
	exchangeFiles(f, e2e.Tree{}, "during")
	f.WaitForClusterProblem("most bucket requests of gateway 3 fail")
	f.SetStoreFaults(control.Faults{})
	f.WaitForClusterStatus(func(report *admin.Status) bool { return report.IsHealthy && report.Nodes[2].LeaderCount > 0 })
}

func TestGatewayWithoutBucketHandsOverToGatewaysThatCannotList(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
	listings := control.Rule{Action: control.Deny, Operations: []string{"ListObjectVersions"}}
	for _, gateway := range f.Cluster.Gateways {
		listings.AccessKeys = append(listings.AccessKeys, gateway.AccessKey)
	}
	f.Hosts[0].RunScript("for index in {1..48}; do mkdir $index; echo saved >$index/file; done")
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{listings}})
	for _, gateway := range []string{"1", "3"} {
		f.WaitForClusterProblem("gateway " + gateway + " cannot list")
	}
	f.SetStoreFaults(control.Faults{
		Rules: []control.Rule{{Action: control.Disconnect, AccessKeys: listings.AccessKeys[1:2]}, listings},
	})
	waitForShardHandover(f, 1)
	f.Hosts[0].RunScript("for index in {1..48}; do echo again >$index/second; done")
}
