package filestate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// A rebase that inserts each write into the list is quadratic, and grows that list repeatedly.
func TestRebaseBuildsTheExtentListOnce(t *testing.T) {
	const writeCount = 16000
	base := model.Snapshot{Stat: model.Stat{Size: 2 * writeCount}, Extents: model.Extents{{Length: 2 * writeCount}}}
	edited := newDraft(base)
	for index := range uint64(writeCount) {
		edited.addWrite(model.Extent{Offset: 2 * index, Length: 1}, false)
	}
	var rebased draft
	listAllocationCount := testing.AllocsPerRun(10, func() { edited.ListWrites() })
	require.LessOrEqual(t, testing.AllocsPerRun(10, func() { rebased = edited.rebaseOnto(base) }), listAllocationCount+5)
	require.Equal(t, edited.extents, rebased.extents)
}
