package faults

import (
	"context"
	"fmt"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

const (
	adminAttemptTimeout = 5 * time.Second
	adminRetryTimeout   = 2 * time.Minute
	adminRetryInterval  = 200 * time.Millisecond
	// storeRejoinTime is how long after a fault the other store nodes may still count a node as down.
	storeRejoinTime = 5 * time.Second
)

// updateStoreFaults retries, because a concurrent fault may have made the store unavailable.
func (i *Injector) updateStoreFaults(ctx context.Context, update func(*control.Faults)) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	update(&i.storeFaults)
	ctx, cancel := context.WithTimeout(ctx, adminRetryTimeout)
	defer cancel()
	for {
		attempt, cancelAttempt := context.WithTimeout(ctx, adminAttemptTimeout)
		err := i.Cluster.StoreAdmin().SetFaults(attempt, i.storeFaults)
		cancelAttempt()
		if err == nil || clock.Sleep(ctx, adminRetryInterval) != nil {
			return err
		}
	}
}

func (f *fault) setRules(rules ...control.Rule) error {
	return f.updateStoreFaults(f.ctx, func(faults *control.Faults) { faults.Rules = rules })
}

// setRulesOnEveryNode returns once the rules also apply on the store nodes that a concurrent fault
// has made unreachable.
func (f *fault) setRulesOnEveryNode(rules ...control.Rule) error {
	if err := f.setRules(rules...); err != nil {
		return err
	}
	stores := f.domains[Store]
	stores.mutex.Lock()
	defer stores.mutex.Unlock()
	_ = clock.Sleep(f.ctx, storeRejoinTime-time.Since(stores.lastFaultEnd))
	return f.setRules(rules...)
}

func (f *fault) applyRules(rules ...control.Rule) error {
	if err := f.setRules(rules...); err != nil {
		return err
	}
	f.sleepBetween(2, 12)
	return f.setRules()
}

// withRequestRules applies each action to a random share of all requests.
func withRequestRules(actions ...control.Action) func(*fault) error {
	return func(f *fault) error {
		probability := []float64{0.01, 0.05, 0.3}[f.random.IntN(3)]
		f.record.Target = fmt.Sprint("probability ", probability)
		var rules []control.Rule
		for _, action := range actions {
			rule := control.Rule{Action: action, Probability: probability}
			if action == control.Delay {
				rule.Delay = drawDuration(f.random, 100*time.Millisecond, 12*time.Second).Round(time.Millisecond)
				f.record.Target += " by " + rule.Delay.String()
			}
			rules = append(rules, rule)
		}
		return f.applyRules(rules...)
	}
}

func newGatewayRule(action control.Action, service control.Service, gateways []*devcluster.Process) control.Rule {
	rule := control.Rule{Action: action, Service: service}
	for _, gateway := range gateways {
		rule.AccessKeys = append(rule.AccessKeys, gateway.AccessKey)
	}
	return rule
}

// withBlockedService disconnects one or more gateways from service.
func withBlockedService(service control.Service) func(*fault) error {
	return func(f *fault) error {
		gateways := shuffleProcesses(f.random, f.Cluster.Gateways)
		return f.applyRules(newGatewayRule(control.Blackhole, service,
			f.setTargets(gateways[:1+f.random.IntN(len(gateways))]...)))
	}
}

// disconnectBucket is history.BucketOutage.
func disconnectBucket(f *fault) error {
	if err := f.setRulesOnEveryNode(newGatewayRule(control.Blackhole, control.S3, f.Cluster.Gateways)); err != nil {
		return err
	}
	// Most store nodes have had the rule during that wait, which lasts as long as the faults of other domains.
	if now := f.Recorder.Now(); now-f.record.Start > storeRejoinTime {
		f.Recorder.RecordFault(history.Fault{
			Name: "bucket-partition", Target: joinNames(f.Cluster.Gateways), Start: f.record.Start, End: now,
		})
	}
	f.record.Start = f.Recorder.Now()
	f.sleepBetween(10, 14)
	f.record.End = f.Recorder.Now()
	return f.setRules()
}

func (f *fault) applyFeedFaults(feed control.FeedFaults) error { return f.degradeFeed(feed, 5, 40) }

// interruptFeed lasts longer than a mount may serve stale data.
func interruptFeed(f *fault) error {
	return f.degradeFeed([]control.FeedFaults{{Stalled: true}, {LossRate: 1}}[f.random.IntN(2)], 70, 90)
}

func (f *fault) degradeFeed(feed control.FeedFaults, minimumSeconds, maximumSeconds int) error {
	f.record.Target = fmt.Sprintf("%+v", feed)
	if err := f.updateStoreFaults(f.ctx, func(faults *control.Faults) { faults.Feed = feed }); err != nil {
		return err
	}
	f.sleepBetween(minimumSeconds, maximumSeconds)
	return f.updateStoreFaults(f.ctx, func(faults *control.Faults) { faults.Feed = control.FeedFaults{} })
}

func (f *fault) drawFeedDelay() time.Duration {
	return drawDuration(f.random, time.Second, 20*time.Second).Round(time.Second)
}

func delayFeed(f *fault) error {
	delay := f.drawFeedDelay()
	return f.applyFeedFaults(control.FeedFaults{MinDelay: delay, MaxDelay: delay})
}

func reorderFeed(f *fault) error {
	return f.applyFeedFaults(control.FeedFaults{MaxDelay: f.drawFeedDelay()})
}

func duplicateFeed(f *fault) error {
	return f.applyFeedFaults(control.FeedFaults{MaxDelay: f.drawFeedDelay() / 4, DuplicateRate: 0.5})
}

func stallFeed(f *fault) error { return f.applyFeedFaults(control.FeedFaults{Stalled: true}) }

func dropEvents(f *fault) error {
	return f.applyFeedFaults(control.FeedFaults{LossRate: []float64{0.01, 0.2, 1}[f.random.IntN(3)]})
}
