package content

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
)

func TestExportedEditStaysInAFullCache(t *testing.T) {
	const size = 32 << 10
	service := newTestService(t)
	readOthers := func(prefix string) {
		for index := range 40 {
			_, other := importObject(t, service, fmt.Sprint(prefix, index), size, nil)
			for range 3 {
				_, err := service.ReadExtent(t.Context(), &other.Extents[0])
				require.NoError(t, err)
				service.cache.CleanUp()
			}
		}
	}
	readOthers("earlier")
	expected, snapshot := importObject(t, service, "edited", size, nil)
	base := snapshot.Extents[0].Object
	snapshot.Extents = snapshot.Extents.Overlay(model.Extents{{Length: 4, Data: []byte("edit")}})
	copy(expected, "edit")
	upload := &Upload{Key: base.Key, Snapshot: snapshot, Origin: base}
	upload.Condition.ETag = base.ETag
	written, err := service.Upload(t.Context(), upload)
	require.NoError(t, err)
	readOthers("later")
	require.True(t, service.IsInMemory(&written))
	service.bucket = nil // A download would panic.
	actual, err := service.ReadExtent(t.Context(), &model.Extent{Length: size, Object: &written})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestSuccessorCacheKeepsTheNewestVersionsWithinItsCapacity(t *testing.T) {
	whole := &cachedRange{data: make([]byte, 1000)}
	cache := newSuccessorCache(2 * getWeight("a", whole))
	for _, key := range []string{"a", "b", "b", "c"} {
		cache.addVersion(model.ObjectRef{Key: key}, whole)
	}
	require.Equal(t, []model.ObjectRef{{Key: "b"}, {Key: "c"}}, cache.versions)
	require.Len(t, cache.rangeByVersion, 2)
}
