package reconcile

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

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
	service := &Service{overdueNames: newOverdueNames()}
	used, overdue := model.Location{Name: "used"}, model.Location{Name: "overdue"}
	service.NoteOpen(used, true)
	service.NoteOpen(used, false)
	service.NoteOverdue(overdue, 0)
	name, isDue := service.takeDueName()
	require.True(t, isDue)
	require.Equal(t, usedName{location: overdue, state: nameAbsent}, name)
	_, isDue = service.takeDueName()
	require.False(t, isDue)
	require.Equal(t, []usedName{{location: used}}, service.usedNames.listNames())
}

func TestChecksOfAnotherProcessKeepTheirDueTimesBeyondASmallBurst(t *testing.T) {
	service := &Service{overdueNames: newOverdueNames()}
	service.overdueNames.earlyLimiter = rate.NewLimiter(0, 3)
	for range 2 { // Both a host and the stored queue report each name.
		for index := range model.InodeID(100) {
			service.NoteOverdue(model.Location{Directory: index}, usedNameDelay)
		}
	}
	takeDueNames := func() (names []usedName) {
		for name, isDue := service.takeDueName(); isDue; name, isDue = service.takeDueName() {
			names = append(names, name)
		}
		return names
	}
	require.Len(t, takeDueNames(), 3)
	service.NoteOverdue(model.Location{Directory: 50}, -time.Second)
	require.Equal(t, []usedName{{model.Location{Directory: 50}, nameAbsent}}, takeDueNames())
}

func TestStoredChecksResumeAtTheirFormerRate(t *testing.T) {
	crashTime := time.Unix(1000, 0)
	getDelay := func(age, outage time.Duration) time.Duration {
		return getResumeDelay(crashTime.Add(-age), crashTime, crashTime.Add(outage))
	}
	require.Equal(t, 29*time.Second, getDelay(10*time.Second, time.Second))
	require.Negative(t, getDelay(42*time.Second, time.Second), "it can have been in progress")
	require.Negative(t, getDelay(10*time.Second, time.Minute))
	require.Equal(t, usedNameDelay, getDelay(time.Minute, time.Second), "the former leader has run it")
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
