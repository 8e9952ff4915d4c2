package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

func TestLockThroughAnotherNameExpiresAfterAFailedRename(t *testing.T) {
	s := newSimulation(t)
	holder := s.addHost("h0")
	file := holder.createFile(scan, "x")
	request := protocol.LinkRequest{
		ID: holder.newID(), File: model.FileRef{Location: scan, Inode: file.Snapshot.Stat.Inode},
		Location: locate(root, "link"),
	}
	_, err := runMutation(holder, namespace.Link, namespace.LinkCommand{Request: request})
	require.NoError(t, err)
	require.NoError(t, holder.setLock(holder.openFile(request.Location), model.LockExclusive, 0, 1))
	holder.createDirectory(root, "directory")
	require.Error(t, holder.renameEntry(scan, locate(root, "directory")))
	require.True(t, s.expireLocks(root.Home(), holder.getLockActivity(root.Home())))
}
