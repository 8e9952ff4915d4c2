package content

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheSuccessorOfAPopularVersionIsPrefetched(t *testing.T) {
	service := newTestService(t)
	for readCount := range minPopularReadCount + 1 {
		_, previous := importObject(t, service, "document", 100, nil)
		for range readCount {
			_, err := service.ReadExtent(t.Context(), &previous.Extents[0])
			require.NoError(t, err)
		}
		expected, next := importObject(t, service, "document", 200, nil)
		service.PrefetchSuccessor(previous.Extents[0].Object, next.Extents[0].Object)
		require.NoError(t, service.prefetchSlots.Acquire(t.Context(), maxPrefetchCount))
		service.prefetchSlots.Release(maxPrefetchCount)
		require.Equal(t, readCount == minPopularReadCount, service.IsInMemory(next.Extents[0].Object))
		actual, err := service.ReadExtent(t.Context(), &next.Extents[0])
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
