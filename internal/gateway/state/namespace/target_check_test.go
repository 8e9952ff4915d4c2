package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

func TestRenameThatBeginsBeforeTheFinalizationStoresNoTargetCheck(t *testing.T) {
	for clusterVersion, expectsCheck := range map[int]bool{4: false, 5: true} {
		h := newRaceHost(t, clusterVersion)
		source := locate(h.createRemoteDirectory(), "source")
		h.createFile(source, "content")
		mustCall(h.simulation, namespace.Rename.Operation, source.Directory.Home(), &namespace.RenameCommand{
			Origin: h.origin, Request: protocol.RenameRequest{ID: h.newID(), Source: source, Target: document},
			TargetCheck: &namespace.TargetCheck{KeyHash: 1},
		})
		h.ClusterVersion = 5
		h.DeliverAll()
		require.Equal(t, expectsCheck, h.getDocument().Sync.TargetCheck != nil, "cluster version %d", clusterVersion)
	}
}
