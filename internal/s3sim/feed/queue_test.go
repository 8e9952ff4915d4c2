package feed

import (
	"testing"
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
