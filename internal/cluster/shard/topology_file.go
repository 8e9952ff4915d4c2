package shard

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// The topology file lets a restarted node find its peers. It holds the XXH64 checksum of the rest
// (8 bytes), the format version (1 byte) and a nodeRecord.
const (
	topologyFileName    = "topology"
	topologyFileVersion = 1
)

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
