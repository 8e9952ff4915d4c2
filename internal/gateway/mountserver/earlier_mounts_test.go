package mountserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

func TestEarlierMountGetsNeitherOwnerOfAWaitingChown(t *testing.T) {
	stored := model.Attributes{UID: 1001, GID: 50, Mode: 0o640}
	settled := model.Snapshot{Stat: model.Stat{Attributes: stored}}
	waiting := settled
	waiting.Stat.PendingPermissions = &model.Attributes{UID: 1002, GID: 50, Mode: 0o640}
	sharedPage := &protocol.Page{Entries: []protocol.PageEntry{{Snapshot: waiting}, {Snapshot: settled}}}
	lookup := &protocol.LookupReply{Snapshot: waiting}
	fileLookup := &protocol.FileLookupReply{Entry: *lookup}
	file := &protocol.FileReply{Snapshot: waiting, Page: sharedPage}
	for _, reply := range []any{lookup, fileLookup, file} {
		withholdPendingOwners(reply)
	}
	for _, snapshot := range []model.Snapshot{
		lookup.Snapshot, fileLookup.Entry.Snapshot, file.Snapshot, file.Page.Entries[0].Snapshot,
	} {
		require.Equal(t, model.Attributes{GID: 50, Mode: 0o640}, snapshot.Stat.Attributes)
	}
	require.Equal(t, stored, file.Page.Entries[1].Snapshot.Stat.Attributes)
	require.Equal(t, stored, sharedPage.Entries[0].Snapshot.Stat.Attributes)
}
