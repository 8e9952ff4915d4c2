package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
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
)

// stripedFileBytes is a size whose stripes go to each of three gateways.
const stripedFileBytes = 16 << 20

// waitForClusterStatus returns the first report of `duplexfs status` for which isExpected holds.
func (f *fixture) waitForClusterStatus(isExpected func(*admin.Status) bool) (report *admin.Status) {
	f.t.Helper()
	f.waitUntil(func() error {
		// The command fails while the cluster is not healthy.
		output, runErr := exec.CommandContext(f.t.Context(), f.cluster.Config.Binary, "status", "--json", "--cluster", f.cluster.InfoPath()).Output()
		report = &admin.Status{}
		if err := json.Unmarshal(output, report); err != nil {
			return errors.Join(runErr, err)
		}
		if !isExpected(report) {
			return fmt.Errorf("unexpected status: %s", output)
		}
		return nil
	})
	return report
}

func (f *fixture) waitForClusterProblem(fragment string) *admin.Status {
	f.t.Helper()
	return f.waitForClusterStatus(func(report *admin.Status) bool { return strings.Contains(report.FormatHealth(), fragment) })
}

// waitForShardHandover waits until any of the gateways with the given indexes leads no shard.
func (f *fixture) waitForShardHandover(indexes ...int) {
	f.t.Helper()
	f.waitForClusterStatus(func(report *admin.Status) bool {
		return slices.ContainsFunc(indexes, func(index int) bool { return report.Nodes[index].LeaderCount == 0 })
	})
}

// exchangeFiles adds to expected a save and a PUT in directories of all shards, and waits until both sides have them.
func (f *fixture) exchangeFiles(expected tree, name string) {
	f.t.Helper()
	for index := range 24 {
		directory := fmt.Sprint(name, index)
		require.NoError(f.t, f.hosts[0].Mkdir(directory))
		f.hosts[0].writeFile(directory+"/saved", name)
		f.putObject(directory+"/put", name)
		expected[directory+"/saved"], expected[directory+"/put"] = name, name
	}
	f.waitForTree(expected)
}

// Gateway 0 runs the controller, which sees only its own links.
func TestBothSidesConvergeWhileOneLinkIsCut(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]int{"to the controller": 0, "between other gateways": 1} {
		t.Run(name, func(t *testing.T) {
			f := startPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
			peers := f.cluster.Gateways[2:]
			require.NoError(t, f.cluster.Gateways[first].SetBlockedPeers(t.Context(), peers, peers))
			expected := tree{"large": generateContent(1, stripedFileBytes)}
			f.hosts[0].writeFile("large", expected["large"])
			f.exchangeFiles(expected, "during")
			f.waitForShardHandover(first, 2)
			f.waitForClusterProblem("cannot connect to gateway")

			require.NoError(t, f.cluster.Gateways[first].SetBlockedPeers(t.Context(), nil, nil))
			f.waitForClusterStatus(func(report *admin.Status) bool { return report.IsHealthy && report.Nodes[2].LeaderCount > 0 })
		})
	}
}

func TestCutLinkIsAvoidedWhileAllGatewaysAreImpaired(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]int{"to the controller": 0, "between other gateways": 1} {
		t.Run(name, func(t *testing.T) {
			f := startPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
			f.importObject("large", generateContent(1, stripedFileBytes))
			f.applyToGateways(control.Rule{Action: control.Deny, Operations: []string{"GetObject"}})
			f.waitForClusterStatus(func(report *admin.Status) bool {
				_, _ = f.hosts[0].ReadFile("large") // shows the fault to the gateways
				return strings.Count(report.FormatHealth(), "cannot download") == 3 && report.Nodes[first].LeaderCount > 0 && report.Nodes[2].LeaderCount > 0
			})
			peers := f.cluster.Gateways[2:]
			require.NoError(t, f.cluster.Gateways[first].SetBlockedPeers(t.Context(), peers, peers))
			f.waitForShardHandover(first, 2)
			f.hosts[0].runScript("for index in {1..24}; do mkdir $index; echo -n saved >new; mv new $index/file; done")
			for index := 1; index <= 24; index++ {
				f.waitForObject(fmt.Sprint(index, "/file"), "saved")
			}
		})
	}
}

func TestLargeSaveAvoidsGatewayWithoutPeers(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
	// The host learns of the isolation of a gateway that leads its lease or its directory. One of three leads neither.
	for index, gateway := range f.cluster.Gateways {
		f.waitForClusterStatus(func(report *admin.Status) bool {
			return report.IsHealthy && min(report.Nodes[0].LeaderCount, report.Nodes[1].LeaderCount, report.Nodes[2].LeaderCount) >= 3
		})
		mount, err := f.cluster.AddHost(t.Context())
		require.NoError(t, err)
		host := f.startProcessOnMount(mount.MountPath)
		require.NoError(t, gateway.SetBlockedPeers(t.Context(), f.cluster.Gateways, f.cluster.Gateways))
		content := generateContent(1, stripedFileBytes+index)
		host.writeFile(gateway.Name, content)
		f.hosts[0].requireContent(gateway.Name, content)
		require.NoError(t, gateway.SetBlockedPeers(t.Context(), nil, nil))
	}
}

func TestReadsAvoidGatewayThatTheBucketRefuses(t *testing.T) {
	t.Parallel()
	for name, operations := range map[string][]string{"all requests": nil, "downloads": {"GetObject"}} {
		t.Run(name, func(t *testing.T) {
			f := startPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
			content := generateContent(1, stripedFileBytes)
			f.importObject("first", content)
			f.importObject("second", content)
			f.setStoreFaults(control.Faults{Rules: []control.Rule{{Action: control.Deny, Operations: operations, AccessKeys: []string{f.cluster.Gateways[2].AccessKey}}}})
			_, _ = f.hosts[0].ReadFile("first") // shows the fault to the gateway
			f.waitForShardHandover(2)
			f.hosts[0].requireContent("second", content)
		})
	}
}

func TestGatewayThatCannotUploadHandsOverItsShards(t *testing.T) {
	t.Parallel()
	for _, action := range []control.Action{control.Blackhole, control.Throttle} {
		t.Run(string(action), func(t *testing.T) {
			f := startPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
			rule := control.Rule{Action: action, Operations: []string{"PutObject", "UploadPart"}, AccessKeys: []string{f.cluster.Gateways[2].AccessKey}}
			f.setStoreFaults(control.Faults{Rules: []control.Rule{rule}})
			f.exchangeFiles(tree{}, "during")
			f.waitForClusterProblem("gateway 3 cannot upload")
			f.setStoreFaults(control.Faults{})
			f.waitForClusterStatus(func(report *admin.Status) bool { return report.IsHealthy && report.Nodes[2].LeaderCount > 0 })
		})
	}
}

func TestGatewayWithFullDiskAndWorkingLogHandsOverItsShards(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
	require.NoError(t, f.cluster.Gateways[0].SetDiskFault(disk.Faults{Full: true, AllocatedSuffix: ".log"}))
	expected := tree{}
	f.exchangeFiles(expected, "before")
	f.waitForShardHandover(0)
	f.exchangeFiles(expected, "after")
	require.Contains(t, f.waitForClusterProblem("is full").Actions, "Free disk space on gateway 1.")
}

func TestReadsAvoidGatewayWhoseDiskReadsBlock(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Stores: 1})
	f.applyToGateways(control.Rule{Action: control.Throttle, KeyPrefix: f.bucket.Prefix + "large", Operations: []string{"PutObject", "CreateMultipartUpload"}})
	content := generateContent(1, stripedFileBytes)
	f.hosts[0].writeFile("large", content)
	f.runTool("node", "wait")

	// The open of a FIFO blocks in the kernel, as a read of a failing disk does.
	gateway := f.cluster.Gateways[0]
	defer gateway.Kill()
	paths, err := filepath.Glob(filepath.Join(gateway.DataDirectory, "chunks-v1", "*", "*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600)))
	}
	f.hosts[1].requireContent("large", content)
	require.Zero(t, f.waitForClusterProblem("has been blocked").Nodes[0].LeaderCount)
}

func TestStatusReportsFailingDownloads(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 1, Stores: 1})
	f.importObject("document", generateContent(1, 200_000))
	f.applyToGateways(control.Rule{Action: control.Deny, Operations: []string{"GetObject"}})
	_, err := f.hosts[0].ReadFile("document")
	require.ErrorIs(t, err, syscall.EACCES)
	require.Equal(t, "partly", f.waitForClusterProblem("gateway 1 cannot download").Serving.Value)
	f.setStoreFaults(control.Faults{})
	f.waitForClusterStatus(func(report *admin.Status) bool { return report.IsHealthy })
}

func TestStatusReportsLateImports(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 1, Stores: 1})
	f.putObject("first", "imported")
	f.waitForTree(tree{"first": "imported"})
	f.applyToGateways(control.Rule{Action: control.Throttle, Operations: []string{"HeadObject"}, KeyPrefix: f.bucket.Prefix})
	f.putObject("second", "blocked")
	report := f.waitForClusterProblem("imports are")
	require.Equal(t, "no", report.InSync.Value)
	require.NotContains(t, report.FormatHealth(), "change feed")
}

func TestGatewayWithSlowBucketRequestsHandsOverItsShards(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
	f.waitForClusterStatus(func(report *admin.Status) bool { return report.Nodes[2].LeaderCount > 0 })
	delay := control.Rule{Action: control.Delay, Delay: 6 * time.Second, AccessKeys: []string{f.cluster.Gateways[2].AccessKey}}
	f.setStoreFaults(control.Faults{Rules: []control.Rule{delay}})
	f.waitForClusterProblem("gateway 3 has no contact")
	f.waitForShardHandover(2)
	for start := time.Now(); time.Since(start) < 3*delay.Delay; time.Sleep(time.Second) {
		f.waitForClusterStatus(func(report *admin.Status) bool {
			require.NotEqual(t, "up", report.Nodes[2].Health, "a late answer has ended the impairment")
			return true
		})
	}
	f.exchangeFiles(tree{}, "during")
}

func TestGatewayThatCannotListHandsOverItsShards(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
	rule := control.Rule{Action: control.Deny, Operations: []string{"ListObjectsV2", "ListObjectVersions"}, AccessKeys: []string{f.cluster.Gateways[2].AccessKey}}
	f.setStoreFaults(control.Faults{Rules: []control.Rule{rule}})
	f.exchangeFiles(tree{}, "during")
	f.waitForClusterProblem("gateway 3 cannot list")
	f.waitForClusterStatus(func(report *admin.Status) bool { return report.Nodes[2].Health == "impaired" })
	f.waitForShardHandover(2)
	f.setStoreFaults(control.Faults{})
	f.waitForClusterStatus(func(report *admin.Status) bool { return report.IsHealthy && report.Nodes[2].LeaderCount > 0 })
}

func TestGatewayWithMostlyFailingRequestsRegainsNoShard(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
	f.setStoreFaults(control.Faults{Rules: []control.Rule{{Action: control.Fail, Probability: 0.9, AccessKeys: []string{f.cluster.Gateways[2].AccessKey}}}})
	f.waitForClusterProblem("most bucket requests of gateway 3 fail")
	f.waitForShardHandover(2)
	f.exchangeFiles(tree{}, "during")
	f.waitForClusterProblem("most bucket requests of gateway 3 fail")
	f.setStoreFaults(control.Faults{})
	f.waitForClusterStatus(func(report *admin.Status) bool { return report.IsHealthy && report.Nodes[2].LeaderCount > 0 })
}

func TestGatewayWithoutBucketHandsOverToGatewaysThatCannotList(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
	listings := control.Rule{Action: control.Deny, Operations: []string{"ListObjectVersions"}}
	for _, gateway := range f.cluster.Gateways {
		listings.AccessKeys = append(listings.AccessKeys, gateway.AccessKey)
	}
	f.hosts[0].runScript("for index in {1..48}; do mkdir $index; echo saved >$index/file; done")
	f.setStoreFaults(control.Faults{Rules: []control.Rule{listings}})
	for _, gateway := range []string{"1", "3"} {
		f.waitForClusterProblem("gateway " + gateway + " cannot list")
	}
	f.setStoreFaults(control.Faults{Rules: []control.Rule{{Action: control.Disconnect, AccessKeys: listings.AccessKeys[1:2]}, listings}})
	f.waitForShardHandover(1)
	f.hosts[0].runScript("for index in {1..48}; do echo again >$index/second; done")
}
