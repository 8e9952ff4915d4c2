package load

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	testCost  = 50 * time.Microsecond
	lateDelay = 2 * foregroundTarget
)

// newManualGate returns an open Gate whose passes the test ends.
func newManualGate() *Gate {
	g := NewGate()
	g.isProbing.Store(true)
	return g
}

// newExhaustedGate returns a manual Gate at its least budget, which has no credit left.
func newExhaustedGate() *Gate {
	g := newManualGate()
	for g.budget != minBudget {
		g.finishPass(lateDelay)
	}
	g.credit = 0
	return g
}

func queueWaiters(t *testing.T, g *Gate, class Class, flowName string, cost time.Duration, count int) []*waiter {
	waiters := make([]*waiter, count)
	for index := range waiters {
		var err error
		waiters[index], err = g.queueWork(class, flowName, cost)
		require.NoError(t, err)
		require.NotNil(t, waiters[index])
	}
	return waiters
}

func countAdmitted(waiters []*waiter) (count int) {
	for _, queued := range waiters {
		select {
		case <-queued.admitted:
			count++
		default:
		}
	}
	return count
}

func finishPasses(g *Gate, delay time.Duration, count int) {
	for range count {
		g.finishPass(delay)
	}
}

func TestGateStaysOpenWhileTheRunQueueMeetsItsTarget(t *testing.T) {
	g := newManualGate()
	finishPasses(g, foregroundTarget, 100)
	require.True(t, g.IsOpen())
	require.Zero(t, testing.AllocsPerRun(100, func() { _ = g.AwaitTurn(t.Context(), ClassHost, "h1", time.Hour) }))
	require.NoError(t, (*Gate)(nil).AwaitTurn(t.Context(), ClassHost, "h1", time.Hour))
}

func TestGateOpensAgainAfterAStall(t *testing.T) {
	g := newManualGate()
	g.finishPass(time.Second)
	require.False(t, g.IsOpen())
	for range initialBudget / testCost {
		require.NoError(t, g.AwaitTurn(t.Context(), ClassHost, "h1", testCost))
	}
	finishPasses(g, 0, maxCalmPassCount+1)
	require.True(t, g.IsOpen())
}

func TestHostsGetEqualSharesOfTheCost(t *testing.T) {
	g := newExhaustedGate()
	flood := queueWaiters(t, g, ClassHost, "flood", testCost, 1000)
	costly := queueWaiters(t, g, ClassHost, "costly", 10*testCost, 1000)
	single := queueWaiters(t, g, ClassHost, "single", testCost, 1)
	finishPasses(g, lateDelay, 2)
	require.Equal(t, 1, countAdmitted(single))
	finishPasses(g, lateDelay, 98)
	require.InDelta(t, 500, countAdmitted(flood), 10)
	require.InDelta(t, 50, countAdmitted(costly), 1)
}

func TestClassesShareByWeightWhateverTheNumberOfHosts(t *testing.T) {
	g := newExhaustedGate()
	var calls []*waiter
	for index := range 100 {
		calls = append(calls, queueWaiters(t, g, ClassHost, fmt.Sprint("h", index), testCost, 10)...)
	}
	receives := queueWaiters(t, g, ClassFeed, "", testCost, 1000)
	unlocks := queueWaiters(t, g, ClassLockHolder, "h1", testCost, 1000)
	finishPasses(g, lateDelay, 70)
	require.Equal(t, []int{100, 200, 400}, []int{countAdmitted(calls), countAdmitted(receives), countAdmitted(unlocks)})
}

func TestBacklogDrainsOnceTheRunQueueIsShort(t *testing.T) {
	g := newExhaustedGate()
	calls := queueWaiters(t, g, ClassHost, "h1", testCost, 10_000)
	finishPasses(g, 0, 100+maxCalmPassCount)
	require.Equal(t, len(calls), countAdmitted(calls))
	require.True(t, g.IsOpen())
	require.Empty(t, g.classes[ClassHost].flows)
}

func TestFullQueueRefusesOnlyHostsWithTheirShare(t *testing.T) {
	g := newExhaustedGate()
	queueWaiters(t, g, ClassHost, "flood", testCost, maxWaiterCount)
	err := g.AwaitTurn(t.Context(), ClassHost, "flood", testCost)
	require.Equal(t, status.Overloaded, status.GetCode(err))
	queueWaiters(t, g, ClassHost, "other", testCost, 10)
}

func TestCancelledWorkUsesNoBudget(t *testing.T) {
	g := newExhaustedGate()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, g.AwaitTurn(ctx, ClassHost, "h1", time.Hour), context.Canceled)
	g.finishPass(lateDelay)
	require.Equal(t, minBudget, g.credit)
}

func TestAbortedWorkLeavesTheQueue(t *testing.T) {
	g, abort := newExhaustedGate(), make(chan struct{})
	close(abort)
	for range maxWaiterCount + 1 {
		require.ErrorIs(t, g.AwaitAbortableTurn(t.Context(), abort, ClassHost, "h1", time.Hour), errAborted)
	}
	g.finishPass(lateDelay)
	require.Equal(t, minBudget, g.credit)
}

func TestHostKeepsItsShareAfterItsCallsHaveExpired(t *testing.T) {
	g, abort := newExhaustedGate(), make(chan struct{})
	close(abort)
	others := queueWaiters(t, g, ClassHost, "other", testCost, 1000)
	for range 1000 {
		require.Error(t, g.AwaitAbortableTurn(t.Context(), abort, ClassHost, "h1", testCost))
	}
	calls := queueWaiters(t, g, ClassHost, "h1", testCost, 1000)
	finishPasses(g, lateDelay, 20)
	require.Equal(t, []int{100, 100}, []int{countAdmitted(others), countAdmitted(calls)})
}

func TestOnlyLongWaitsOfManyCallsAreAnOverload(t *testing.T) {
	meter, now := &WaitMeter{}, 100*waitWindowLength
	meter.RecordWait(time.Second, now)
	require.Zero(t, meter.GetOverloadWait(now))
	for range 100 {
		meter.RecordWait(time.Second, now)
	}
	require.Equal(t, time.Second, meter.GetOverloadWait(now+waitWindowLength))
	require.Zero(t, meter.GetOverloadWait(now+2*waitWindowLength))
}

func TestProbesLimitOnlyWhileThereIsWork(t *testing.T) {
	g, lateUntil := NewGate(), clock.Now()+50*time.Millisecond
	g.measureDelay = func() time.Duration {
		if clock.Now() < lateUntil {
			return lateDelay
		}
		return 0
	}
	for range 100 {
		require.NoError(t, g.AwaitTurn(t.Context(), ClassHost, "h1", time.Millisecond))
	}
	require.Eventually(t, func() bool { return !g.isProbing.Load() }, time.Minute, time.Millisecond)
	require.False(t, g.isLimiting.Load())
}

func TestGateLimitsBeforeALongPassHasEnded(t *testing.T) {
	g, passEnd := NewGate(), make(chan time.Duration)
	defer close(passEnd)
	g.measureDelay = func() time.Duration { return <-passEnd }
	require.Eventually(t, func() bool { return !g.IsOpen() }, time.Minute, time.Millisecond)
}

func TestNoEventsAreReceivedWhileImportsHaveABacklog(t *testing.T) {
	g := newExhaustedGate()
	imports := queueWaiters(t, g, ClassImport, "claims/", testCost, maxWaitingImportCount+100)
	receives := queueWaiters(t, g, ClassFeed, "", testCost, 100)
	finishPasses(g, lateDelay, 10)
	require.Equal(t, []int{100, 0}, []int{countAdmitted(imports), countAdmitted(receives)})
	finishPasses(g, lateDelay, 10)
	require.InDelta(t, 50, countAdmitted(receives), 2)
}
