package mountserver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
)

type blockedDiskReader struct{ unblocked chan struct{} }

func (blockedDiskReader) IsInMemory(*model.ObjectRef) bool { return false }

func (blockedDiskReader) NeedsDiskCache(*model.Extent) bool { return true }

func (r blockedDiskReader) ReadExtent(_ context.Context, extent *model.Extent) ([]byte, error) {
	<-r.unblocked
	return make([]byte, extent.Length), nil
}

func TestInliningDoesNotWaitForTheDiskCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := blockedDiskReader{make(chan struct{})}
		defer close(reader.unblocked)
		server := &Server{Config: Config{Content: reader}}
		snapshot := &model.Snapshot{
			Stat: model.Stat{Size: 10}, Extents: model.Extents{{Length: 10, Object: &model.ObjectRef{Size: 10}}},
		}
		start := time.Now()
		server.inlineContent(t.Context(), snapshot)
		require.Zero(t, time.Since(start))
		require.NotNil(t, snapshot.Extents[0].Object)
	})
}
