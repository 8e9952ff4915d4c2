package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/platform/pki"
)

// WaitForClusterStatus returns the first report of `duplexfs status` for which isExpected holds.
func (f *Fixture) WaitForClusterStatus(isExpected func(*admin.Status) bool) (report *admin.Status) {
	f.T.Helper()
	f.WaitUntil(func() error {
		// The command fails while the cluster is not healthy.
		output, runErr := exec.CommandContext(f.T.Context(), f.Cluster.Config.Binary, "status", "--json", "--cluster",
			f.Cluster.InfoPath()).Output()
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

func (f *Fixture) WaitForClusterProblem(fragment string) *admin.Status {
	f.T.Helper()
	return f.WaitForClusterStatus(func(report *admin.Status) bool {
		return strings.Contains(report.FormatHealth(), fragment)
	})
}

// ReadCounter returns the sum over the running gateways of the metric name, which has no labels.
func (f *Fixture) ReadCounter(name string) (sum int) {
	f.T.Helper()
	for index, gateway := range f.Cluster.Info.Gateways {
		if f.Cluster.Gateways[index].IsRunning() {
			sum += f.readGatewayCounter(gateway.DebugAddress, name)
		}
	}
	return sum
}

func (f *Fixture) readGatewayCounter(address, name string) int {
	f.T.Helper()
	response, err := http.Get("http://" + address + "/metrics")
	require.NoError(f.T, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(f.T, err)
	match := regexp.MustCompile(`(?m)^` + name + ` (\d+)$`).FindSubmatch(metrics)
	require.NotNil(f.T, match, "the gateway has no metric %s", name)
	value, err := strconv.Atoi(string(match[1]))
	require.NoError(f.T, err)
	return value
}

// WaitForImportsFromEvents returns once the gateway imports new keys below prefix from their events, which it does not
// in the first seconds of a term.
func (f *Fixture) WaitForImportsFromEvents(prefix string) {
	f.WaitForMeasuredFeed()
	f.WaitUntil(func() error {
		previousCount := f.ReadCounter("duplexfs_unverified_imports_total")
		key := fmt.Sprint(prefix, "probe", time.Now().UnixNano())
		f.PutObject(key, "")
		f.WaitForQueuedEvents(0)
		isFromEvent := f.ReadCounter("duplexfs_unverified_imports_total") > previousCount
		f.DeleteObject(key)
		f.WaitForQueuedEvents(0)
		if !isFromEvent {
			return fmt.Errorf("key %s was not imported from its event", key)
		}
		return nil
	})
}

const defaultShardCount = 12

// GetPlacements returns the placement of each shard, once each gateway leads its share of them. A late start of the
// store impairs the gateways, so the leaders can differ from those of the initial layout.
func (f *Fixture) GetPlacements() (placements []membership.Placement) {
	credentials, err := pki.LoadCredentials(f.Cluster.Hosts[0].TLSDirectory)
	require.NoError(f.T, err)
	router := membership.NewRouter(f.Cluster.Info.GetGatewayAddresses(), credentials, nil)
	defer router.Close()
	f.WaitUntil(func() error {
		if err := router.RefreshTopology(f.T.Context()); err != nil {
			return err
		}
		topology, leaderCounts := router.Topology(), map[int]int{}
		placements = topology.Shards
		for _, shard := range placements {
			leaderCounts[int(shard.Leader)]++
		}
		for _, gateway := range f.Cluster.Info.Gateways {
			if count := leaderCounts[gateway.ID]; count < defaultShardCount/len(topology.Members) {
				return fmt.Errorf("the topology gives gateway %d only %d shards", gateway.ID, count)
			}
			if err := checkLeaderCount(gateway.DebugAddress, leaderCounts[gateway.ID]); err != nil {
				return err
			}
		}
		return nil
	})
	return placements
}

func checkLeaderCount(debugAddress string, expected int) error {
	return CheckMetric(debugAddress, "duplexfs_shards_led", expected)
}

func CheckMetric(debugAddress, name string, expected int) error {
	response, err := http.Get("http://" + debugAddress + "/metrics")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	if line := fmt.Sprintln(name, expected); !strings.Contains(string(metrics), line) {
		return fmt.Errorf("the metrics at %s lack %q", debugAddress, line)
	}
	return err
}

// CreateLedDirectories returns a directory for each gateway, on a shard that it leads.
func (f *Fixture) CreateLedDirectories() (names []string) {
	placements := f.GetPlacements()
	for index := 0; len(names) < len(f.Cluster.Gateways); index++ {
		name := fmt.Sprint("d", index)
		if int(placements[model.GetPrefixShard(f.Directory+"/"+name+"/", defaultShardCount)].Leader) == len(names)+1 {
			require.NoError(f.T, f.Hosts[0].Mkdir(name))
			names = append(names, name)
		}
	}
	return names
}

// CutLink drops the traffic between the first two gateways.
func (f *Fixture) CutLink() (restore func()) {
	peers := f.Cluster.Gateways[1:2]
	require.NoError(f.T, f.Cluster.Gateways[0].SetBlockedPeers(f.T.Context(), peers, peers))
	return func() { require.NoError(f.T, f.Cluster.Gateways[0].SetBlockedPeers(f.T.Context(), nil, nil)) }
}

// WaitForMeasuredFeed ends the time after a start in which each lookup checks the bucket.
func (f *Fixture) WaitForMeasuredFeed() {
	f.T.Helper()
	f.WaitForClusterStatus(func(report *admin.Status) bool { return report.ImportLagSeconds > 0 })
}

// ListHistory returns the sorted contents of the versions and retained copies of name that uid can see.
func (p *Process) ListHistory(uid int, name string) []string {
	p.T.Helper()
	// A glob would take a failed listing for an empty one.
	script := `directory=.duplexfs-versions/` + name + `
		if ! names=$(ls -A "$directory" 2>&1); then
			[[ $names == *"No such file"* || $names == *"Permission denied"* ]] || { echo "$names"; exit 1; }
			names=
		fi
		while read -r file; do [[ -z $file ]] || { cat "$directory/$file"; echo; }; done <<< "$names"`
	return slices.Sorted(slices.Values(strings.Fields(p.RunScript(FormatAsUser(uid, script)))))
}
