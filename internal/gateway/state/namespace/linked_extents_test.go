package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

func TestLinkOfClusterVersion2RefersToItsOwnObject(t *testing.T) {
	own := &model.ObjectRef{Key: "link", Version: "2", Size: 8}
	other := &model.ObjectRef{Key: "first", Version: "1", Size: 12}
	exported := model.Extent{Length: 8, Revision: 1, Object: other}
	later := model.Extent{Offset: 8, Length: 4, Revision: 2, Object: other, SourceOffset: 8}
	stored := &Entry{Extents: model.Extents{exported, later}, Sync: EntrySync{Source: own, Revision: 1}}
	extents := DecodeEntry(model.Location{}, wire.Encode(stored)).Extents
	require.Equal(t, []*model.ObjectRef{own, other}, []*model.ObjectRef{extents[0].Object, extents[1].Object})
}
