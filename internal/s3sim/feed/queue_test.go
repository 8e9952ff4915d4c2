package feed

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
)

func TestQueueDelaysDuplicatesAndRedelivers(t *testing.T) {
	faults := control.FeedFaults{MinDelay: time.Second, MaxDelay: 2 * time.Second, DuplicateRate: 1}
	q := newQueue()
	receiveAt := func(now time.Duration) []Message {
		q.advance(now, int64(now), faults, nil)
		return q.receiveMessages(&receiveRequest{Shard: 1, Limit: 10, Visibility: 10 * time.Second}).Messages
	}
	q.advance(0, 0, faults, []*objects.EventBatch{{FirstNumber: 5, Events: []objects.Event{{Key: "a"}, {Key: "b"}}}})
	require.Empty(t, receiveAt(999*time.Millisecond))
	faults.Stalled = true
	require.Empty(t, receiveAt(2*time.Second))
	faults.Stalled = false
	messages := receiveAt(2 * time.Second)
	require.Len(t, messages, 4)

	for _, message := range messages[1:] {
		q.applyUpdates([]Update{{Handle: message.Handle, IsDelete: true}, {Handle: message.Handle, IsDelete: true}})
	}
	require.Empty(t, q.takeFinished())
	require.Empty(t, receiveAt(12*time.Second))
	messages[0].ReceiveCount++
	require.Equal(t, messages[:1], receiveAt(13*time.Second))

	q.applyUpdates([]Update{{Handle: messages[0].Handle, IsDelete: true}})
	require.Equal(t, []uint64{5}, q.takeFinished())
	require.Empty(t, receiveAt(time.Hour))
}

func TestQueueWakesOneNodeUnlessItDoesNotReceive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue()
		var wokenCount atomic.Int32
		for _, wake := range []chan struct{}{q.remoteWake, q.remoteWake, q.remoteWake, q.localWake} {
			go func() {
				<-wake
				wokenCount.Add(1)
			}()
		}
		countWokenAfterTick := func(batches ...*objects.EventBatch) int32 {
			synctest.Wait()
			q.advance(0, 0, control.FeedFaults{}, batches)
			synctest.Wait()
			return wokenCount.Load()
		}
		require.EqualValues(t, 0, countWokenAfterTick())
		require.EqualValues(t, 1, countWokenAfterTick(&objects.EventBatch{Events: make([]objects.Event, 2)}))
		q.receiveMessages(&receiveRequest{Limit: 1})
		require.EqualValues(t, 2, countWokenAfterTick())
		require.EqualValues(t, 4, countWokenAfterTick())
	})
}
