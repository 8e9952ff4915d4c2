package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// moveModel is a store that serves capacity moves in serviceTime, and queues the others.
type moveModel struct {
	durations       moveDurations
	now             time.Time
	limit, capacity int
	serviceTime     time.Duration
}

func (m *moveModel) getDuration() time.Duration {
	return m.serviceTime * time.Duration(max(m.limit, m.capacity)) / time.Duration(m.capacity)
}

func (m *moveModel) lowerLimit() (isLowered bool) {
	isLowered, m.limit = m.limit > initialMoveConcurrency, max(m.limit*3/4, initialMoveConcurrency)
	return isLowered
}

func (m *moveModel) runWindows(count int) {
	for range count {
		m.now = m.now.Add(moveWindowLength)
		var isCongested bool
		for range minMoveSampleCount {
			isCongested = m.durations.recordMove(m.getDuration(), m.now, m.lowerLimit)
		}
		if !isCongested {
			m.limit = min(m.limit*9/8, maxMoveConcurrency)
		}
	}
}

func TestMovesFillTheStoreAndKeepItsQueueShort(t *testing.T) {
	model := moveModel{limit: initialMoveConcurrency, capacity: 1000, serviceTime: 100 * time.Millisecond}
	model.runWindows(100)
	for range 1000 {
		model.runWindows(1)
		require.GreaterOrEqual(t, model.limit, model.capacity)
		require.Less(t, model.getDuration(), 250*time.Millisecond)
	}
	model.capacity = 100 // Other clients take the rest.
	model.runWindows(10)
	require.Less(t, model.limit, 250)
}

func TestMovesOfLargerFilesRegainTheirConcurrency(t *testing.T) {
	model := moveModel{limit: initialMoveConcurrency, capacity: 1000, serviceTime: 20 * time.Millisecond}
	model.runWindows(100)
	model.serviceTime = 2 * time.Second
	model.runWindows(100)
	require.GreaterOrEqual(t, model.limit, model.capacity)
}
