package mountserver_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

func TestLookupThatRacesWithAnImportServesNoPlaceholderPermissions(t *testing.T) {
	f := newFixture(t)
	node, location := f.cluster.Node(1), model.Location{Directory: model.RootDirectory, Name: "private"}
	importVersion := func(ctx context.Context, id model.VersionID) error {
		shard := keytable.GetShard(location.Name, node.ShardCount())
		reply, err := keytable.GetRecord.Call(ctx, node, shard, &keytable.KeyQuery{Key: location.Name})
		if err != nil {
			return err
		}
		transition := keytable.Transition{Key: location.Name, Sequence: reply.Record.Sequence, Import: &keytable.Import{
			Directory: location.Directory, Kind: model.KindFile, Version: keytable.Version{ID: id},
			Attributes: model.Attributes{Mode: 0o644}, NeedsMetadata: true,
		}}
		if _, err = keytable.Apply.Call(ctx, node, shard, &keytable.TransitionBatch{
			Transitions: []keytable.Transition{transition},
		}); err == nil {
			_, err = keytable.GetRecord.Call(ctx, node, shard, &keytable.KeyQuery{Key: location.Name}) // waits for the delivery
		}
		return err
	}
	require.NoError(t, importVersion(t.Context(), "first"))
	f.syncer.checkName.Store(new(func(ctx context.Context) error {
		entry, err := namespace.GetEntry.Call(ctx, node, location.Directory.Home(), &location)
		if err == nil && entry.Stat.Revision == 1 {
			err = importVersion(ctx, "second")
		}
		if err == nil {
			_, err = bucketsync.SetMetadata.Call(ctx, node, location.Directory.Home(),
				&bucketsync.MetadataBatch{Entries: []namespace.Metadata{{
					File: model.FileRef{Location: location, Inode: entry.Stat.Inode}, Revision: entry.Stat.Revision,
					Kind: model.KindFile, Attributes: model.Attributes{Mode: 0o600},
				}}})
		}
		return err
	}))
	require.EqualValues(t, 0o600,
		mustCall(f, mountrpc.Lookup, &protocol.LookupRequest{Location: location}).Snapshot.Stat.Attributes.Mode)
}
