package engine

import (
	"context"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// plainHistoryStore has the version "0" and predecessorCount older ones, all without file attributes.
type plainHistoryStore struct {
	Store
	predecessorCount int
}

func (s plainHistoryStore) ScanHistory(_ context.Context, _ string, visit func(*bucket.Version) bool) error {
	var version bucket.Version
	for index := range s.predecessorCount + 1 {
		if version.Version = model.VersionID(strconv.Itoa(index)); !visit(&version) {
			break
		}
	}
	return nil
}

func (plainHistoryStore) CanReorderWrites() bool { return false }

func (plainHistoryStore) Head(_ context.Context, key string, version model.VersionID) (*bucket.Object, error) {
	return &bucket.Object{ObjectRef: model.ObjectRef{Key: key, Version: version}}, nil
}

func TestPermissionsFailClosedOnlyIfVersionsRemainUnread(t *testing.T) {
	inherited := model.Attributes{UID: 1001, GID: 2000, Mode: 0o664}
	for predecessorCount, expected := range map[int]model.Attributes{
		0: inherited, maxPredecessorCount: inherited, maxPredecessorCount + 1: {},
	} {
		engine := &Engine{Store: plainHistoryStore{predecessorCount: predecessorCount}}
		metadata := &namespace.Metadata{Kind: model.KindFile, Attributes: inherited, Missing: protocol.SetPermissions}
		require.NoError(t, engine.inheritFromPredecessors(t.Context(), metadata, &model.ObjectRef{Key: "file", Version: "0"}))
		require.Equal(t, expected, metadata.Attributes, "%d predecessors", predecessorCount)
	}
}

func TestBacklogOfPlainVersionsRestrictsNoPermissions(t *testing.T) {
	const backlogCount = maxPredecessorCount + 100
	for _, base := range []model.VersionID{model.VersionID(strconv.Itoa(backlogCount)), "purged"} {
		engine := &Engine{Store: plainHistoryStore{predecessorCount: backlogCount}}
		request := &keytable.Import{Kind: model.KindFile, Missing: protocol.SetPermissions}
		state := keyState{Key: &Key{Name: "file"},
			RecordReply: &keytable.RecordReply{Record: keytable.Record{Base: keytable.Version{ID: base, ETag: "etag"}}},
		}
		require.NoError(t, engine.addSkippedPermissions(t.Context(), request, &bucket.Object{
			ObjectRef: model.ObjectRef{Key: "file", Version: "0"},
		}, state))
		require.Equal(t, protocol.SetPermissions, request.Missing, "base %q", base)
	}
}
