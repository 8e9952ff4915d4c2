package content

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	partConcurrency = 16
	// maxShareBytes leaves room for other files beside an upload whose parts get no answer.
	maxShareBytes = 128 << 20
	// maxPartWeight leaves room for other files beside a part that exceeds the budget, as those of a
	// file of a terabyte do.
	maxPartWeight = maxShareBytes / 2
)

// partBudget bounds the bytes of large uploads in memory, and divides them evenly among files.
type partBudget struct {
	bytes      *semaphore.Weighted
	shareCount atomic.Int64
}

// partShare is one upload's use of a partBudget. Only one goroutine may call acquire.
type partShare struct {
	budget    *partBudget
	partCount int
	weight    int64
	// releasedWeights has an element for each finished part that partCount and weight still include.
	releasedWeights chan int64
}

func (b *partBudget) openShare() *partShare {
	b.shareCount.Add(1)
	return &partShare{budget: b, releasedWeights: make(chan int64, partConcurrency)}
}

func (s *partShare) close() { s.budget.shareCount.Add(-1) }

// acquire waits until the upload may hold a further part of byteCount bytes. Each upload has at most
// one entry in the queue of the budget, so uploads take turns.
func (s *partShare) acquire(ctx context.Context, byteCount uint64) (release func(), err error) {
	weight := int64(min(byteCount, maxPartWeight))
	for s.partCount == partConcurrency ||
		weight > 0 && s.weight > 0 && s.weight+weight > min(maxShareBytes, partBudgetBytes/s.budget.shareCount.Load()) {
		s.weight -= <-s.releasedWeights
		s.partCount--
	}
	if err = ctx.Err(); weight > 0 {
		err = s.budget.bytes.Acquire(ctx, weight)
	}
	if err != nil {
		return nil, err
	}
	s.weight += weight
	s.partCount++
	return func() {
		s.budget.bytes.Release(weight)
		s.releasedWeights <- weight
	}, nil
}
