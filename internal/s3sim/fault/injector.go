// Package fault owns the injection of request faults on one store node, and its request counters.
package fault

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/http1"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

const (
	holdPollInterval = 20 * time.Millisecond
	maxLimiters      = 10_000
)

// Request describes an authenticated request that has been received completely.
type Request struct {
	AccessKey string
	Service   control.Service
	Operation string
	Keys      []string

	IsWrite, IsConditional bool
	// Response identifies the connection. The Injector does not write to it.
	Response *http1.Response
}

type counterKey struct{ accessKey, operation string }

type limiterKey struct {
	prefix  string
	isWrite bool
	rate    float64
}

// Injector is safe for concurrent use.
type Injector struct {
	// GetFaults returns the current configuration, which the caller must not modify.
	GetFaults func() *control.Faults

	getNodeCount func() int
	limiters     *otter.Cache[limiterKey, *rate.Limiter]
	heldCount    atomic.Int64

	mutex  sync.Mutex
	counts map[counterKey]int64
}

// NewInjector returns an Injector that enforces an equal share of the cluster's rate limits.
func NewInjector(getFaults func() *control.Faults, getNodeCount func() int) *Injector {
	return &Injector{
		GetFaults:    getFaults,
		getNodeCount: getNodeCount,
		limiters:     otter.Must(&otter.Options[limiterKey, *rate.Limiter]{MaximumSize: maxLimiters}),
		counts:       map[counterKey]int64{},
	}
}

// Inject counts request and applies the faults that precede its execution. If losesReply is true,
// the caller executes the request and then closes the connection. The error
// http.ErrAbortHandler asks the caller to close the connection at once.
func (i *Injector) Inject(ctx context.Context, request *Request) (losesReply bool, err error) {
	i.mutex.Lock()
	i.counts[counterKey{request.AccessKey, request.Operation}]++
	i.mutex.Unlock()

	faults := i.GetFaults()
	if faults.Latency > 0 {
		if err := clock.Sleep(ctx, faults.Latency); err != nil {
			return false, err
		}
	}
	for index := range faults.Rules {
		rule := &faults.Rules[index]
		if !rule.Matches(request.AccessKey, request.Service, request.Operation, request.Keys) ||
			rule.Probability > 0 && rand.Float64() >= rule.Probability {
			continue
		}
		if err := i.applyRule(ctx, rule, request); err != nil {
			return false, err
		}
		losesReply = losesReply || rule.Action == control.LoseReply
	}
	return losesReply, i.checkRate(faults, request)
}

func (i *Injector) applyRule(ctx context.Context, rule *control.Rule, request *Request) error {
	switch rule.Action {
	case control.Fail:
		return s3error.InternalError.Errorf("Injected failure.")
	case control.Throttle:
		return s3error.SlowDown.Errorf("Injected throttling.")
	case control.Deny:
		return s3error.AccessDenied.Errorf("Injected denial.")
	case control.Conflict:
		if request.IsConditional {
			return s3error.ConditionalRequestConflict.Errorf("Injected conflict.")
		}
	case control.Disconnect:
		return http.ErrAbortHandler
	case control.Blackhole:
		return errors.Join(i.waitForRemoval(ctx, rule, request), http.ErrAbortHandler)
	case control.Delay, control.Hold:
		i.heldCount.Add(1)
		defer i.heldCount.Add(-1)
		if rule.Action == control.Delay {
			return clock.Sleep(ctx, rule.Delay)
		}
		return i.waitForRemoval(ctx, rule, request)
	}
	return nil
}

func (i *Injector) waitForRemoval(ctx context.Context, rule *control.Rule, request *Request) error {
	for slices.ContainsFunc(i.GetFaults().Rules, func(other control.Rule) bool {
		return reflect.DeepEqual(&other, rule)
	}) {
		if rule.Action == control.Blackhole && request.Response.IsDisconnected() {
			break
		}
		if err := clock.Sleep(ctx, holdPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// checkRate charges one request for each key to the prefix of the first key.
func (i *Injector) checkRate(faults *control.Faults, request *Request) error {
	limit := faults.PrefixReadRate
	if request.IsWrite {
		limit = faults.PrefixWriteRate
	}
	if limit == 0 || len(request.Keys) == 0 {
		return nil
	}
	prefix := request.Keys[0][:strings.IndexByte(request.Keys[0], '/')+1]
	key := limiterKey{strings.Clone(prefix), request.IsWrite, limit / float64(max(i.getNodeCount(), 1))}
	limiter, _ := i.limiters.ComputeIfAbsent(key, func() (*rate.Limiter, bool) {
		return rate.NewLimiter(rate.Limit(key.rate), int(key.rate)+1), false
	})
	if !limiter.AllowN(time.Now(), min(len(request.Keys), limiter.Burst())) {
		return s3error.SlowDown.Errorf("The prefix %q is limited to %v requests per second.", prefix, limit)
	}
	return nil
}

// GetStatistics returns the request counters of this node.
func (i *Injector) GetStatistics() control.Statistics {
	statistics := control.Statistics{HeldRequests: i.heldCount.Load()}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for key, count := range i.counts {
		statistics.AddRequests(key.accessKey, key.operation, count)
	}
	return statistics
}
