package engine

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const backlogLength = 3000

// backlogStore has the versions "0" to backlogLength of the key "file", newest first.
type backlogStore struct {
	plainHistoryStore
	metadataByVersion map[model.VersionID]map[string]string
	// failureInterval, if not 0, is the distance of the HEADs that fail.
	failureInterval      int64
	headCount, scanCount atomic.Int64
}

func newBacklogStore() *backlogStore {
	return &backlogStore{plainHistoryStore: plainHistoryStore{predecessorCount: backlogLength}}
}

func (*backlogStore) GetTime() (now time.Time) { return now }

func (s *backlogStore) ScanHistory(ctx context.Context, key string, visit func(*bucket.Version) bool) error {
	s.scanCount.Add(1)
	return s.plainHistoryStore.ScanHistory(ctx, key, visit)
}

func (s *backlogStore) Head(ctx context.Context, key string, version model.VersionID) (*bucket.Object, error) {
	count := s.headCount.Add(1)
	if s.failureInterval != 0 && count%s.failureInterval == 0 {
		return nil, status.Errorf(status.Unavailable, "injected failure")
	}
	object, err := s.plainHistoryStore.Head(ctx, key, version)
	object.Metadata.User = s.metadataByVersion[version]
	return object, err
}

func formatVersion(index int) model.VersionID { return model.VersionID(strconv.Itoa(index)) }

func makeBacklogState(base int) keyState {
	record := keytable.Record{Base: keytable.Version{ID: formatVersion(base), ETag: "etag"}, History: &keytable.History{}}
	return keyState{Key: &Key{Name: "file"}, RecordReply: &keytable.RecordReply{Record: record}}
}

func searchBacklog(t *testing.T, engine *Engine, state keyState) (*keytable.Import, error) {
	request := &keytable.Import{Kind: model.KindFile, Missing: protocol.SetPermissions}
	current := &bucket.Object{ObjectRef: model.ObjectRef{Key: "file", Version: "0"}}
	return request, engine.addSkippedPermissions(t.Context(), request, current, state)
}

func TestFailingImportOfABacklogReadsEachVersionOnce(t *testing.T) {
	store, state := newBacklogStore(), makeBacklogState(backlogLength)
	store.failureInterval = 500
	private := bucket.FormatPermissions(model.KindFile, model.Attributes{Mode: 0o600}, protocol.SetPermissions)
	store.metadataByVersion = map[model.VersionID]map[string]string{formatVersion(backlogLength - 1): private}
	engine := &Engine{Store: store, IsSequential: true}
	for range backlogLength / store.failureInterval {
		_, err := searchBacklog(t, engine, state)
		require.Error(t, err)
	}
	request, err := searchBacklog(t, engine, state)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, request.Attributes.Mode)
	require.Equal(t, backlogLength-1+backlogLength/store.failureInterval, store.headCount.Load())
}

func TestSkippedVersionBelowAnExportStillNeedsItsEvent(t *testing.T) {
	store, state := newBacklogStore(), makeBacklogState(5)
	store.metadataByVersion = map[model.VersionID]map[string]string{
		"2": {ExportMetadataName: formatExportID("file", 1) + ":5"},
	}
	_, err := searchBacklog(t, &Engine{Store: store}, state)
	require.NoError(t, err)
	require.Equal(t, []model.VersionID{"1", "2", "4"}, state.skipped.handled)
}

// A new leader does not know which events the imports of its predecessor have handled.
func TestAuditsOfABacklogListItOnce(t *testing.T) {
	const batchLength = 10
	store, state := newBacklogStore(), makeBacklogState(0)
	engine := &Engine{Store: store}
	engine.EnableAuditCache()
	for oldest := backlogLength; oldest > 0; oldest -= batchLength {
		var announced []model.VersionID
		for offset := range batchLength {
			announced = append(announced, formatVersion(oldest-offset))
		}
		require.NoError(t, engine.auditVersions(t.Context(), state, announced, "0"))
	}
	require.EqualValues(t, 1, store.scanCount.Load())
	require.EqualValues(t, backlogLength, store.headCount.Load())
}

func TestRememberedListingClearsNoShadowedVersion(t *testing.T) {
	store := newBacklogStore()
	store.metadataByVersion = map[model.VersionID]map[string]string{
		"10": {ExportMetadataName: formatExportID("file", 1) + ":12"},
		"20": {ExportMetadataName: formatExportID("file", 2) + ":21"},
	}
	engine := &Engine{Store: store}
	engine.EnableAuditCache()
	history, err := engine.readHistory(t.Context(), "file", "100")
	require.NoError(t, err)
	engine.rememberSuccessors("file", history)
	remaining := engine.removeUnshadowed(t.Context(), "file", []model.VersionID{"5", "11", "21", "101"})
	require.Equal(t, []model.VersionID{"11", "101"}, remaining)
}
