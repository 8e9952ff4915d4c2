package version

import "sync/atomic"

const (
	// Cluster is the newest version of the wire protocols, the stored formats and the effects of commands that this
	// build has. A release that changes any of them increments it.
	Cluster = 5
	// FirstRolling is the first cluster version that works beside the next one. An upgrade to it stops the cluster.
	FirstRolling = 4
	// Oldest is the version in which this build acts until an operator finalizes the upgrade, and the oldest that a
	// peer may have.
	Oldest = max(Cluster-1, FirstRolling)
)

// Software is set by deploy/build-package.
var Software = "development"

var isFinalized atomic.Bool

// GetActive returns the version that this process writes: Oldest, or Cluster after MarkFinalized.
func GetActive() int {
	if isFinalized.Load() {
		return Cluster
	}
	return Oldest
}

// MarkFinalized records that every node of the cluster has the version Cluster, for good.
func MarkFinalized() { isFinalized.Store(true) }
