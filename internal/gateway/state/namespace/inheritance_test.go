package namespace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

var document = locate(root, "document")

func (s *simulation) importDocument(id model.VersionID, request keytable.Import) {
	shard := keytable.GetShard(document.Name, shardCount)
	request.Directory, request.Kind, request.Version = root, model.KindFile, keytable.Version{ID: id, Size: 1}
	sequence := mustCall(s, keytable.GetRecord.Operation, shard, &keytable.KeyQuery{Key: document.Name}).Record.Sequence
	mustCall(s, keytable.Apply.Operation, shard, &keytable.TransitionBatch{
		Transitions: []keytable.Transition{{Key: document.Name, Sequence: sequence, Import: &request}},
	})
	s.DeliverAll()
}

func (s *simulation) getDocument() *namespace.Entry {
	return mustCall(s, namespace.GetEntry.Operation, root.Home(), &document)
}

func TestPermissionsThatWereReadDuringImportsApplyUnlessOneStatedAny(t *testing.T) {
	for missing, isApplied := range map[protocol.AttributeMask]bool{
		protocol.SetPermissions: true, protocol.SetUID: false,
	} {
		s := newSimulation(t)
		s.importDocument("first", keytable.Import{Mode: keytable.ImportListed})
		read := s.getDocument().Stat
		s.importDocument("second", keytable.Import{Missing: missing})
		s.importDocument("third", keytable.Import{Missing: protocol.SetPermissions})
		mustCall(s, bucketsync.SetMetadata.Operation, root.Home(), &bucketsync.MetadataBatch{Entries: []namespace.Metadata{{
			File: model.FileRef{Location: document, Inode: read.Inode}, Revision: read.Revision, Kind: model.KindFile,
			Attributes: model.Attributes{Mode: 0o600},
		}}})
		require.Equal(t, isApplied, !s.getDocument().NeedsMetadata)
		require.Equal(t, isApplied, s.getDocument().Stat.Attributes.Mode == 0o600)
	}
}

func TestVacatedNamePassesItsMetadataOnlyToItsRemoverWithinTenSeconds(t *testing.T) {
	tagged := &model.ObjectRef{Key: document.Name, Version: "tagged", Size: 1}
	for name, test := range map[string]struct {
		delay    time.Duration
		writer   string
		expected *model.ObjectRef
	}{
		"at once":      {10 * time.Second, "h0", tagged},
		"later":        {11 * time.Second, "h0", nil},
		"another host": {0, "h1", nil},
	} {
		for _, created := range []model.Location{document, temporaryFile} {
			for _, isUnlinked := range []bool{false, true} {
				h := newRaceHost(t, 5)
				h.importDocument("tagged", keytable.Import{})
				if isUnlinked {
					h.unlinkDocument(protocol.LastRead{})
				} else {
					require.NoError(t, h.renameEntry(document, locate(root, "backup")))
				}
				h.advanceClock(test.delay)
				writer := h.addHost(test.writer)
				writer.createFile(created, "new")
				require.NoError(t, writer.renameEntry(created, document))
				require.Equal(t, test.expected, h.getDocument().Sync.Replaced, name)
			}
		}
	}
}

func TestShadowedVersionLeavesTheMetadataOfAVacatedName(t *testing.T) {
	h := newRaceHost(t, 5)
	h.importDocument("tagged", keytable.Import{})
	require.NoError(t, h.renameEntry(document, locate(root, "backup")))
	h.importDocument("upload", keytable.Import{Mode: keytable.ImportUnseen})
	h.createFile(document, "new")
	require.Equal(t, &model.ObjectRef{Key: document.Name, Version: "tagged", Size: 1}, h.getDocument().Sync.Replaced)
}
