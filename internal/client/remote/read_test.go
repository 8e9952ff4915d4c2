package remote

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadAheadFollowsADescentButNoRandomReads(t *testing.T) {
	const size, length, maxWindow = 1 << 30, 8 << 10, 24 << 20
	var stream ReadAhead
	var plan ReadPlan
	start := uint64(size)
	for range largeBlockBytes / length {
		start -= length
		plan = stream.recordRead(start, start+length, maxWindow)
	}
	require.True(t, plan.IsSequential)
	require.Equal(t, start, plan.PrefetchEnd)
	require.Less(t, plan.PrefetchStart, start-largeBlockBytes/2)

	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		start = length + random.Uint64N(size)
		require.Zero(t, stream.recordRead(start, start+length, maxWindow))
	}
}

func TestDescentEndsAtTheStartOfTheFile(t *testing.T) {
	const length = 64 << 10
	var stream ReadAhead
	for end := uint64(8 << 20); end > 0; end -= length {
		plan := stream.recordRead(end-length, end, 24<<20)
		require.LessOrEqual(t, plan.PrefetchStart, plan.PrefetchEnd)
	}
}
