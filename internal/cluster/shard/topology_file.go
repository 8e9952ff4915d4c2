package shard

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// The topology file lets a restarted node find its peers. It holds the XXH64 checksum of the rest
// (8 bytes), the format version (1 byte) and a nodeRecord. The TLS directory has a copy, which outlasts the loss
// or the restoration of the data directory.
const (
	topologyFileName    = "topology"
	topologyFileVersion = 1
)

const removedNodeTimeout = 5 * time.Second

// SaveTopology records topology in the data directory of node id. A node that starts with a version
// 0 Topology founds that cluster.
func SaveTopology(directory string, id membership.NodeID, topology *membership.Topology) error {
	data := wire.Append(append(make([]byte, 8), topologyFileVersion), &nodeRecord{id, topology})
	binary.BigEndian.PutUint64(data, xxhash.Sum64(data[8:]))
	return renameio.WriteFile(filepath.Join(directory, topologyFileName), data, 0o600, renameio.WithTempDir(directory))
}

// loadTopology returns an empty Topology if the file is absent or corrupt, because peers can supply it.
func loadTopology(directory string, id membership.NodeID) (*membership.Topology, error) {
	path := filepath.Join(directory, topologyFileName)
	data, err := os.ReadFile(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return &membership.Topology{}, nil
	case err != nil:
		return nil, err
	case len(data) < 9 || binary.BigEndian.Uint64(data) != xxhash.Sum64(data[8:]):
		slog.Warn("ignoring the topology file: checksum mismatch", "path", path)
		return &membership.Topology{}, nil
	case data[8] != topologyFileVersion:
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, data[8], topologyFileVersion)
	}
	record, err := wire.Decode[nodeRecord](data[9:])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if record.NodeID != id {
		return nil, fmt.Errorf("--data-dir %s belongs to node %d, but this is node %d", directory, record.NodeID, id)
	}
	return record.Topology, nil
}

// saveTopologyFiles writes the copy second, so that it is newer only if the data directory is old.
func (n *Node) saveTopologyFiles(topology *membership.Topology) error {
	if err := SaveTopology(n.config.DataDirectory, n.ID(), topology); err != nil {
		return err
	}
	n.saveTopologyCopy(topology)
	return nil
}

func (n *Node) saveTopologyCopy(topology *membership.Topology) {
	if err := SaveTopology(n.config.TLSDirectory, n.ID(), topology); err != nil {
		n.copyWarning.Do(func() {
			slog.Warn("cannot save the topology in --tls-dir; set --join, so that an empty or old --data-dir does not run alone",
				"error", err)
		})
	}
}

// findNewerTopology returns a Topology with other nodes that stored is older than, or nil. stored is that of the data
// directory. Without this check, an empty or old directory would found a second cluster or continue an earlier state.
func (n *Node) findNewerTopology(ctx context.Context, stored *membership.Topology) (*membership.Topology, error) {
	newest, err := loadTopology(n.config.TLSDirectory, n.ID())
	if err != nil {
		slog.Warn("ignoring the topology in --tls-dir", "error", err)
		newest = stored
	}
	if stored.GetMember(n.ID()) != nil && canServeAlone(stored, n.ID()) && canServeAlone(newest, n.ID()) {
		fetched, err := n.fetchJoinTopology(ctx, stored)
		if err != nil {
			return nil, err
		}
		newest = cmp.Or(fetched, newest)
	}
	if newest.Version <= stored.Version || len(listOtherNodes(newest, n.ID())) == 0 {
		return nil, nil
	}
	return newest, nil
}

// fetchJoinTopology waits for the Topology of a node of --join, and returns nil if there is none. The last node of
// a cluster still names the removed nodes that it joined, so their addresses get only removedNodeTimeout to answer.
func (n *Node) fetchJoinTopology(ctx context.Context, stored *membership.Topology) (*membership.Topology, error) {
	addresses := slices.DeleteFunc(slices.Clone(n.config.Join), func(address string) bool {
		return address == n.config.Advertise
	})
	if len(addresses) == 0 {
		return nil, nil
	}
	slog.Warn("--data-dir knows no other replica, so it can be an old copy: waiting for a node of --join",
		"addresses", addresses)
	connectCtx := ctx
	isUnknown := func(address string) bool {
		return !slices.ContainsFunc(stored.Members, func(member membership.Member) bool { return member.Address == address })
	}
	if !slices.ContainsFunc(addresses, isUnknown) {
		var cancel context.CancelFunc
		connectCtx, cancel = context.WithTimeout(ctx, removedNodeTimeout)
		defer cancel()
	}
	router := membership.NewRouter(addresses, n.credentials, n.Mux())
	defer router.Close()
	if err := router.Connect(connectCtx); err != nil {
		if connectCtx.Err() != nil && ctx.Err() == nil {
			return nil, nil
		}
		return nil, err
	}
	return router.Topology(), nil
}

// listVoters returns the voters of each shard.
func listVoters(topology *membership.Topology) map[statemachine.ShardID][]membership.NodeID {
	voters := map[statemachine.ShardID][]membership.NodeID{}
	for shard, located := range topology.Shards {
		voters[statemachine.ShardID(shard)] = located.Voters
	}
	return voters
}

// canServeAlone reports whether no node other than id has a replica. The others can be drained, or about to be removed.
func canServeAlone(topology *membership.Topology, id membership.NodeID) bool {
	return !slices.ContainsFunc(listOtherNodes(topology, id), func(other membership.NodeID) bool {
		return topology.Version == 0 || topology.CountReplicas(other) > 0
	})
}

func listOtherNodes(topology *membership.Topology, id membership.NodeID) []membership.NodeID {
	return slices.DeleteFunc(topology.ListNodes(), func(other membership.NodeID) bool { return other == id })
}
