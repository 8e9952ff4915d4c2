package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
)

func TestFullQueueOfUsedNamesRefusesAndDrainsEarly(t *testing.T) {
	service := &Service{}
	for index := range model.InodeID(maxUsedNameCount) {
		require.True(t, service.NoteOpen(model.Location{Directory: index}))
	}
	excess := model.Location{Name: "excess"}
	require.False(t, service.NoteOpen(excess))
	require.True(t, service.NoteOpen(model.Location{Directory: 1}), "a queued name needs no second check")

	_, isDue := service.usedNames.takeDueName()
	require.True(t, isDue)
	require.True(t, service.NoteOpen(excess))
}
