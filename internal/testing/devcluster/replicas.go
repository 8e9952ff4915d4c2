package devcluster

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"duplexfs.dev/duplexfs/internal/cluster/replication"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/platform/debugserver"
)

// DumpReplicas returns the rows of each replica of a running node. It needs Config.FaultInjection, and returns
// errors.ErrUnsupported for a build without that function.
func (p *Process) DumpReplicas(ctx context.Context) ([]replication.ReplicaDump, error) {
	err := debugserver.PutFault(ctx, p.DebugAddress, shard.ReplicaDumpPath, nil)
	if err != nil && strings.HasSuffix(err.Error(), http.StatusText(http.StatusNotFound)) {
		return nil, errors.ErrUnsupported
	} else if err != nil {
		return nil, err
	}
	path := filepath.Join(p.DataDirectory, shard.ReplicaDumpFile)
	defer os.Remove(path)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var dumps []replication.ReplicaDump
	err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&dumps)
	return dumps, err
}

// FindStateMachineDefect returns the first line of a node's log that reports a command which panicked or whose effect
// differed between replicas, or "".
func FindStateMachineDefect(log []byte) string {
	for line := range strings.Lines(string(log)) {
		if strings.Contains(line, replication.DivergenceMessage) || strings.Contains(line, shard.DefectMessage) {
			return strings.TrimSpace(line)
		}
	}
	return ""
}
