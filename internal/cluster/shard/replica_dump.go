package shard

import (
	"bytes"
	"encoding/gob"
	"net/http"
	"os"
	"path/filepath"
)

// With --fault-injection, a PUT of ReplicaDumpPath stores the gob encoding of Runtime.DumpReplicas as ReplicaDumpFile
// in the data directory. The response has no rows, because the listener has no authentication.
const (
	ReplicaDumpPath = "/debug/replica-dump"
	ReplicaDumpFile = "replicas.gob"
)

func (n *Node) serveReplicaDump(writer http.ResponseWriter, request *http.Request) {
	select {
	case <-n.opened:
	case <-request.Context().Done():
		return
	}
	err := n.writeReplicaDump()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	}
}

func (n *Node) writeReplicaDump() error {
	dumps, err := n.runtime.DumpReplicas()
	if err != nil {
		return err
	}
	var encoded bytes.Buffer
	err = gob.NewEncoder(&encoded).Encode(dumps)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(n.config.DataDirectory, ReplicaDumpFile), encoded.Bytes(), 0o600)
}
