package bucket

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

const simulatedLatency = 15 * time.Millisecond

// readSimulation runs readers against one readLimiter, in the fake time of synctest.
type readSimulation struct {
	limiters readLimiterPair
	readers  sync.WaitGroup
	ctx      context.Context
}

type readCounts struct{ accepted, throttled atomic.Int64 }

func runReadSimulation(t *testing.T, run func(*testing.T, *readSimulation)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		simulation := &readSimulation{ctx: ctx}
		run(t, simulation)
		cancel()
		simulation.readers.Wait()
		time.Sleep(2 * readQuietTime)
		require.False(t, simulation.limiters.general.isRunning.Load() || simulation.limiters.refusing.isRunning.Load())
	})
}

// startReaders starts readerCount loops that each read a key below prefix. The store throttles unless isAccepted.
func (s *readSimulation) startReaders(
	readerCount int, priority ReadPriority, prefix string, latency time.Duration, isAccepted func() bool,
) *readCounts {
	counts, ctx := &readCounts{}, WithReadPriority(s.ctx, priority)
	for index := range readerCount {
		s.readers.Go(func() {
			time.Sleep(latency * time.Duration(index) / time.Duration(readerCount))
			for key := fmt.Sprint(prefix, index); ctx.Err() == nil; {
				limiter, queue, err := s.limiters.awaitPermit(ctx, key)
				if err != nil {
					return
				}
				time.Sleep(latency)
				counter := &counts.throttled
				if isAccepted() {
					counter = &counts.accepted
				}
				counter.Add(1)
				s.limiters.prefixes.recordResult(key, counter == &counts.throttled)
				limiter.recordResult(key, counter == &counts.throttled, latency > hedgeDelay)
				limiter.releasePermit(queue)
			}
		})
	}
	return counts
}

// measureRates returns the accepted and the throttled reads per second of each of counts, after they have settled.
func measureRates(counts ...*readCounts) (accepted, throttled []float64) {
	const seconds = 10
	time.Sleep(5 * time.Second)
	for _, count := range counts {
		count.accepted.Store(0)
		count.throttled.Store(0)
	}
	time.Sleep(seconds * time.Second)
	for _, count := range counts {
		accepted = append(accepted, float64(count.accepted.Load())/seconds)
		throttled = append(throttled, float64(count.throttled.Load())/seconds)
	}
	return accepted, throttled
}

func acceptRead() bool { return true }

func TestThrottledStoreServesImportsThenLookupsThenChecks(t *testing.T) {
	runReadSimulation(t, func(t *testing.T, s *readSimulation) {
		store := rate.NewLimiter(1000, 100)
		accepted, throttled := measureRates(
			s.startReaders(50, PrioritySync, "claims/", simulatedLatency, store.Allow),
			s.startReaders(300, PriorityLookup, "claims/", simulatedLatency, store.Allow),
			s.startReaders(300, PriorityBackground, "claims/", simulatedLatency, store.Allow))
		require.Greater(t, accepted[0], 600.0)
		require.Greater(t, accepted[1], 2*accepted[2])
		require.Positive(t, accepted[2])
		require.Less(t, throttled[0]+throttled[1]+throttled[2], 700.0, "without a limit it is 42,000")
	})
}

func TestChecksAloneLeaveTheStoreBelowItsLimit(t *testing.T) {
	runReadSimulation(t, func(t *testing.T, s *readSimulation) {
		store := rate.NewLimiter(1000, 100)
		accepted, throttled := measureRates(s.startReaders(300, PriorityBackground, "claims/", simulatedLatency, store.Allow))
		require.Greater(t, accepted[0], 800.0)
		require.Less(t, throttled[0], 150.0)
	})
}

func TestThrottledPrefixDoesNotSlowItsSibling(t *testing.T) {
	runReadSimulation(t, func(t *testing.T, s *readSimulation) {
		accepted, throttled := measureRates(
			s.startReaders(100, PriorityLookup, "claims/east/", simulatedLatency, func() bool { return false }),
			s.startReaders(15, PriorityBackground, "claims/west/", simulatedLatency, acceptRead))
		require.Less(t, throttled[0], 3.0*minReadRate)
		require.InDelta(t, 1000, accepted[1], 10)
	})
}

func TestRefusalsAtAnyRateDoNotSlowLookups(t *testing.T) {
	runReadSimulation(t, func(t *testing.T, s *readSimulation) {
		var mutex sync.Mutex
		random := rand.New(rand.NewPCG(1, 1))
		accepted, _ := measureRates(s.startReaders(60, PriorityLookup, "claims/", simulatedLatency, func() bool {
			mutex.Lock()
			defer mutex.Unlock()
			return random.IntN(10) > 0
		}))
		require.Greater(t, accepted[0], 3000.0, "without a limit it is 3,600")
	})
}

func TestReadRateRecoversWithinSecondsOfAnOutage(t *testing.T) {
	runReadSimulation(t, func(t *testing.T, s *readSimulation) {
		outageEnd := time.Now().Add(time.Minute)
		counts := s.startReaders(75, PriorityLookup, "claims/", simulatedLatency, func() bool {
			return time.Now().After(outageEnd)
		})
		time.Sleep(time.Minute)
		accepted, _ := measureRates(counts)
		require.InDelta(t, 5000, accepted[0], 50)
	})
}

func TestSlowStoreGetsFewConcurrentChecks(t *testing.T) {
	runReadSimulation(t, func(t *testing.T, s *readSimulation) {
		accepted, _ := measureRates(
			s.startReaders(500, PrioritySync, "claims/", time.Second, acceptRead),
			s.startReaders(500, PriorityBackground, "claims/", time.Second, acceptRead))
		require.InDelta(t, 500, accepted[0], 10)
		require.InDelta(t, readPolicies[PriorityBackground].maxConcurrency, accepted[1], 5)
	})
}

func TestSlowOutliersDoNotLimitChecks(t *testing.T) {
	runReadSimulation(t, func(t *testing.T, s *readSimulation) {
		accepted, _ := measureRates(
			s.startReaders(100, PrioritySync, "claims/", time.Second, acceptRead),
			s.startReaders(200, PriorityBackground, "claims/", 40*time.Millisecond, acceptRead))
		require.InDelta(t, 5000, accepted[1], 50)
	})
}

func TestReadWaitsForAPermitAndABareStatus503CountsAsThrottling(t *testing.T) {
	client, _ := openMockClient(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	})
	request := client.newRequest(headObject, "claims/a")
	limiter := &client.store.getReadLimiters(request).general
	limiter.isRunning.Store(true) // No timer issues permits.
	_, err := client.store.send(t.Context(), request)
	require.True(t, isThrottling(err))
	require.Equal(t, keyScope{"claims/a", true}, limiter.sample.outsideScope)

	limiter.scope.addKey("claims/")
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = client.store.send(ctx, request)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Zero(t, limiter.queues[PriorityLookup].waiters.Len())
	require.Nil(t, client.store.getReadLimiters(client.newRequest(headObject, transferProbeKey)))
}

func TestImportDoesNotWaitForAPrefixThatAcceptsNoRead(t *testing.T) {
	runReadSimulation(t, func(t *testing.T, s *readSimulation) {
		measureRates(s.startReaders(100, PriorityLookup, "claims/east/", simulatedLatency, func() bool { return false }))
		startTime, refusedCount := time.Now(), 0
		for range 100 {
			limiter, queue, err := s.limiters.awaitPermit(WithReadPriority(s.ctx, PrioritySync), "claims/east/1")
			if limiter.releasePermit(queue); err != nil {
				require.ErrorIs(t, err, errScopeRefused)
				refusedCount++
			}
		}
		require.Greater(t, refusedCount, 90)
		require.Zero(t, time.Since(startTime))
	})
}

func TestPrefixesThatAcceptNoReadDoNotLimitTheirSiblings(t *testing.T) {
	const readerCount = 20
	runReadSimulation(t, func(t *testing.T, s *readSimulation) {
		var isHealed atomic.Bool
		east := s.startReaders(1000, PriorityLookup, "claims/east/", simulatedLatency, isHealed.Load)
		west := s.startReaders(1000, PriorityLookup, "claims/west/", simulatedLatency, isHealed.Load)
		north := s.startReaders(readerCount, PriorityLookup, "claims/north/", simulatedLatency, func() bool { return true })
		accepted, throttled := measureRates(east, west, north)
		t.Log(accepted, throttled)
		require.InEpsilon(t, readerCount/simulatedLatency.Seconds(), accepted[2], 0.05)
		require.Less(t, throttled[0]+throttled[1], 5.0*minReadRate)
		isHealed.Store(true)
		accepted, _ = measureRates(east)
		require.Greater(t, accepted[0], 100.0*minReadRate)
	})
}
