package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
)

func TestFullQueueOfUsedNamesIsBoundedAndReported(t *testing.T) {
	service := &Service{}
	for index := range model.InodeID(maxUsedNameCount) {
		service.NoteListing(index)
	}
	service.NoteListing(1)
	require.Zero(t, service.usedNames.getDelay(), "a queued name needs no second check")

	service.NoteOpen(model.Location{Name: "excess"}, false)
	require.Len(t, service.usedNames.listNames(), maxUsedNameCount)
	require.True(t, (&NodeStatus{CheckDelay: service.usedNames.getDelay()}).AreChecksLate())
}

func TestOnlyAnOverdueNameIsDueAtOnce(t *testing.T) {
	service, used, overdue := &Service{}, model.Location{Name: "used"}, model.Location{Name: "overdue"}
	service.NoteOpen(used, true)
	service.NoteOpen(used, false)
	service.NoteOverdue(overdue)
	name, isDue := service.takeDueName()
	require.True(t, isDue)
	require.Equal(t, usedName{location: overdue, wasAbsent: true}, name)
	_, isDue = service.takeDueName()
	require.False(t, isDue)
	require.Equal(t, []usedName{{location: used}}, service.usedNames.listNames())
}
