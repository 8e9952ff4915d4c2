package devcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
)

const (
	stateFile    = "state.json"
	stateVersion = 1
)

// savedState is what must stay the same between runs on one directory.
type savedState struct {
	Version     int                 `json:"version"`
	Gateways    int                 `json:"gateways"`
	Stores      int                 `json:"stores"`
	BaseLayer   simdata.Layer       `json:"base_layer"`
	Credentials control.Credentials `json:"credentials"`
	NodeIP      netip.Addr          `json:"node_ip"`
	Ports       map[string]int      `json:"ports"`
	// Checksum is the CRC-32 of the compact JSON encoding with this field set to 0.
	Checksum uint32 `json:"checksum"`
}

func (s savedState) computeChecksum() uint32 {
	s.Checksum = 0
	content, _ := json.Marshal(s) // Every field is encodable.
	return crc32.ChecksumIEEE(content)
}

// loadState reads the state of config.Directory and checks config against it, or returns a new state.
func loadState(config *Config) (*savedState, error) {
	path := filepath.Join(config.Directory, stateFile)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return &savedState{
			Version:     stateVersion,
			Gateways:    cmp.Or(config.Gateways, defaultNodeCount),
			Stores:      cmp.Or(config.Stores, defaultNodeCount),
			BaseLayer:   config.BaseLayer,
			Credentials: control.GenerateCredentials(),
			NodeIP:      generateLoopbackIP(),
			Ports:       map[string]int{},
		}, nil
	}
	state := &savedState{}
	if err == nil {
		err = json.Unmarshal(content, state)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", path, err)
	case state.Version != stateVersion:
		return nil, fmt.Errorf("%s has version %d, expected %d", path, state.Version, stateVersion)
	case state.Checksum != state.computeChecksum():
		return nil, fmt.Errorf("%s has checksum %d, expected %d", path, state.Checksum, state.computeChecksum())
	case cmp.Or(config.Gateways, state.Gateways) != state.Gateways, cmp.Or(config.Stores, state.Stores) != state.Stores,
		cmp.Or(config.BaseLayer, state.BaseLayer) != state.BaseLayer:
		return nil,
			fmt.Errorf("%s was created with %d gateways, %d stores and base layer %+v; use these values or a new directory",
				config.Directory, state.Gateways, state.Stores, state.BaseLayer)
	}
	return state, nil
}

func (c *Cluster) saveState() error {
	c.state.Checksum = c.state.computeChecksum()
	return c.writeJSON(stateFile, c.state)
}

// writeJSON atomically replaces a file in the cluster directory. The files contain the bucket's
// secret key, so only the owner may read them.
func (c *Cluster) writeJSON(name string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(c.joinPath(name), append(content, '\n'), 0o600, renameio.WithTempDir(c.Config.Directory))
}
