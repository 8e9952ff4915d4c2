package fusefs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/client"
)

func TestLookupKeepsCachedPagesUntilItFindsNewerContent(t *testing.T) {
	fs := &fileSystem{client: &client.Client{}}
	location := model.Location{Directory: model.RootDirectory, Name: "file"}
	fs.addRoot(model.RootRef.Location, &model.Stat{Inode: model.RootDirectory, Kind: model.KindDirectory})
	lookupFile := func(inode model.InodeID, revision model.Revision) *node {
		return fs.selectNode(location, &model.Stat{Inode: inode, Kind: model.KindFile, Revision: revision}, 0, false)
	}
	require.Zero(t, fs.entries[location].getCachedRevision())
	lookupFile(7, 2).hasPages = true
	for _, revision := range []model.Revision{2, 1} { // replies can arrive out of order
		require.Equal(t, protocol.FileRevision{Inode: 7, Revision: 2}, lookupFile(7, revision).getCachedRevision())
	}
	require.Zero(t, lookupFile(7, 3).getCachedRevision())
	lookupFile(7, 3).hasPages = true
	require.Zero(t, lookupFile(8, 3).getCachedRevision())
}
