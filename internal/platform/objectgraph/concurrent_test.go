package objectgraph

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

type guardedCounter struct {
	mutex sync.Mutex
	count int
}

type concurrentRoot struct {
	guarded guardedCounter
	flag    atomic.Bool
}

var concurrentSchema = &Schema{
	Declarations: "objectgraph.concurrentRoot keep guarded flag\nobjectgraph.guardedCounter keep count",
}

func TestMutexOfANestedZeroStructStaysLockedUntilUnlock(t *testing.T) {
	root := &concurrentRoot{}
	_, unlock, err := concurrentSchema.Encode(root)
	require.NoError(t, err)
	require.False(t, root.guarded.mutex.TryLock())
	unlock()
	require.True(t, root.guarded.mutex.TryLock())
}

// The race detector judges the reads.
func TestEncodeReadsNestedFieldsUnderTheirSynchronization(t *testing.T) {
	root := &concurrentRoot{}
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for index := range 1000 {
			root.guarded.mutex.Lock()
			root.guarded.count = index % 2
			root.guarded.mutex.Unlock()
			root.flag.Store(index%2 == 0)
		}
	})
	for range 1000 {
		_, unlock, err := concurrentSchema.Encode(root)
		unlock()
		require.True(t, err == nil || errors.Is(err, ErrBusy), err)
	}
}
