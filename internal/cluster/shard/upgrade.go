package shard

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// The Topology has the cluster version in which all nodes act. A node with a newer build keeps to it, so it can be
// rolled back, until FinalizeUpgrade raises that version.

const finalizationPollInterval = 200 * time.Millisecond

// acceptTopology fails if this node must not run in the cluster of topology. Otherwise it adopts its cluster version.
func (n *Node) acceptTopology(topology *membership.Topology) error {
	switch active := topology.GetClusterVersion(); {
	case topology.Version == 0: // A node with an empty disk has this layout in a cluster of any version.
	case active > version.Cluster:
		return fmt.Errorf("the cluster is finalized at cluster version %d, and this build has version %d: "+
			"install a newer release", active, version.Cluster)
	case active < version.Oldest:
		return fmt.Errorf("the cluster has cluster version %d, and this build needs version %d: "+
			"install the release with that version, and run duplexfs node finalize", active, version.Oldest)
	case active == version.Cluster:
		version.MarkFinalized()
	}
	return n.config.checkScope(topology)
}

func (n *Node) listHosts() (hosts []HostOverview) {
	for _, peer := range n.server.ListHosts() {
		hosts = append(hosts, HostOverview{peer.Name, peer.Release, peer.ClusterVersion})
	}
	return sortHosts(hosts)
}

// sortHosts orders hosts by version and name, and removes repetitions.
func sortHosts(hosts []HostOverview) []HostOverview {
	slices.SortFunc(hosts, func(a, b HostOverview) int {
		return cmp.Or(cmp.Compare(a.ClusterVersion, b.ClusterVersion),
			cmp.Compare(a.SoftwareVersion, b.SoftwareVersion), cmp.Compare(a.Name, b.Name))
	})
	return slices.Compact(hosts)
}

// GetCommonVersion returns the newest cluster version that every node has, or 0 if one has not answered.
func (o *Overview) GetCommonVersion() int {
	if len(o.Nodes) == 0 {
		return 0
	}
	compareVersions := func(a, b NodeOverview) int { return cmp.Compare(a.ClusterVersion, b.ClusterVersion) }
	return slices.MinFunc(o.Nodes, compareVersions).ClusterVersion
}

// FormatClusterVersion returns the version in which the cluster acts, and the next step of an upgrade.
func (o *Overview) FormatClusterVersion() string {
	isNewer := func(node NodeOverview) bool { return node.ClusterVersion > o.ClusterVersion }
	switch common := o.GetCommonVersion(); {
	case common > o.ClusterVersion:
		return fmt.Sprintf("%d. Every gateway has version %d: duplexfs node finalize starts it", o.ClusterVersion, common)
	case slices.ContainsFunc(o.Nodes, isNewer):
		return fmt.Sprintf("%d. Some gateways have a newer one", o.ClusterVersion)
	}
	return fmt.Sprint(o.ClusterVersion)
}

// FinalizeUpgrade makes the cluster act in the newest version that any of its nodes has. It fails unless all of them
// answer and have that version, and returns once all act in it.
func (c Client) FinalizeUpgrade(ctx context.Context) error {
	for {
		err := c.FetchLeaderTopology(ctx)
		if err != nil {
			return err
		}
		topology := c.Topology()
		overview := FetchOverview(ctx, c.Router)
		target, err := overview.checkEqualVersions()
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(overview.Nodes, func(node NodeOverview) bool { return node.activeVersion < target }) {
			return nil
		}
		if topology.GetClusterVersion() < target {
			// It has no effect if the Topology has changed since the check, as it does when a node joins.
			finalized := topology.Clone()
			finalized.ClusterVersion = target
			_, err = membership.ReplaceTopology.Call(ctx, c, statemachine.SystemShard, finalized)
		}
		err = cmp.Or(err, clock.Sleep(ctx, finalizationPollInterval))
		if err != nil {
			return err
		}
	}
}

// checkEqualVersions returns the cluster version that all nodes have.
func (o *Overview) checkEqualVersions() (newest int, _ error) {
	for _, node := range o.Nodes {
		newest = max(newest, node.ClusterVersion)
	}
	for _, node := range o.Nodes {
		switch {
		case node.ClusterVersion == 0:
			return 0, status.Errorf(status.Unavailable,
				"gateway %d does not report its version: start it, or remove it with duplexfs node remove", node.ID)
		case node.ClusterVersion < newest:
			return 0, status.Errorf(status.InvalidArgument,
				"gateway %d has cluster version %d, and another has %d: upgrade it first",
				node.ID, node.ClusterVersion, newest)
		}
	}
	return newest, nil
}

// HasHostBefore reports whether a host is connected whose build knows only cluster versions below clusterVersion.
func (n *Node) HasHostBefore(clusterVersion int) bool {
	return slices.ContainsFunc(n.server.ListHosts(), func(host rpc.Peer) bool {
		return host.ClusterVersion < clusterVersion
	})
}
