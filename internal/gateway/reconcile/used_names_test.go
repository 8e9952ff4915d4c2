package reconcile

import (
	"testing"
	"time"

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

func TestSlowChecksShortenTheQueueOfUsedNames(t *testing.T) {
	var names usedNames
	for index := range model.InodeID(10 * usedNameConcurrency) {
		require.True(t, names.addName(model.Location{Directory: index}))
	}
	_, isDue := names.takeDueName()
	require.False(t, isDue)

	for range usedNameConcurrency {
		names.recordDuration(2 * time.Second)
	}
	require.False(t, names.addName(model.Location{Name: "excess"}))
	_, isDue = names.takeDueName()
	require.True(t, isDue)
}
