package reconcile

import (
	"strings"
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
	require.Equal(t, usedName{location: overdue, state: nameAbsent}, name)
	_, isDue = service.takeDueName()
	require.False(t, isDue)
	require.Equal(t, []usedName{{location: used}}, service.usedNames.listNames())
}

func TestOnlyAWriteThatBeginsAfterTheLastUseReplacesItsCheck(t *testing.T) {
	location := model.Location{Name: "doc"}
	for steps, expected := range map[string]bool{
		"use begin confirm": true, "use begin": false, "begin use confirm": false, "use begin use confirm": false,
		"use begin confirm use": false,
	} {
		var names usedNames
		actions := map[string]func(model.Location){
			"use":   func(location model.Location) { names.addName(location, nameFound) },
			"begin": names.BeginWrite, "confirm": names.ConfirmWrite,
		}
		for step := range strings.FieldsSeq(steps) {
			actions[step](location)
		}
		require.Equal(t, expected, names.listNames()[0].state == nameWritten, steps)
	}
}

func TestOnlyTheListingOfAnImportedDirectoryCoversItsFiles(t *testing.T) {
	var service Service
	partial, imported := model.Location{Directory: 1, Name: "file"}, model.Location{Directory: 2, Name: "file"}
	service.NoteImportedListing(imported.Directory)
	for _, location := range []model.Location{partial, imported} {
		service.NoteListing(location.Directory)
		service.NoteFile(location)
	}
	require.True(t, service.usedNames.HasName(partial))
	require.False(t, service.usedNames.HasName(imported))
}

func TestFileThatAListingCoversIsNoLongerCheckedAsAbsent(t *testing.T) {
	var service Service
	temporary := model.Location{Directory: 1, Name: "file.tmp"}
	service.NoteImportedListing(temporary.Directory)
	service.NoteOpen(temporary, true)
	service.NoteFile(temporary)
	require.Contains(t, service.usedNames.listNames(), usedName{temporary, nameFound})
}
