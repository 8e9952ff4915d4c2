package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// stepObserver calls observe before each step.
type stepObserver struct {
	defaultChooser
	observe func()
}

func (o *stepObserver) chooseAction(int) int {
	o.observe()
	return 0
}

func TestUnreadArchivedObjectStaysCurrentUntilItIsRestored(t *testing.T) {
	w := newWorld(settings{raceWindow: defaultRaceWindow})
	w.runSetup("list .", "PUT a")
	archived, restoreTime := w.bucket.findVersion("a", ""), w.now+failureDuration
	archived.isArchived = true
	w.chooser = &stepObserver{observe: func() {
		if archived.isArchived {
			require.Equal(t, "a=1", formatObjects(w.readBucket()))
			archived.isArchived = w.now < restoreTime
		}
	}}
	w.runUntilIdle("save a")
	require.False(t, archived.isArchived, "the key did not wait")
	require.Equal(t, "a=2 a.retained=1", formatObjects(w.readBucket()))
}
