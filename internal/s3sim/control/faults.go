// Package control owns the admin API of the simulated store: its credentials, the description of
// injected faults, request statistics, and a client.
package control

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Faults is the complete fault configuration of a store cluster. The zero value injects nothing.
// In JSON, durations are nanoseconds.
type Faults struct {
	// Latency is added to each S3 and SQS request.
	Latency time.Duration `json:"latency,omitempty"`
	// Rules are evaluated in order, and each one that matches takes effect.
	Rules []Rule `json:"rules,omitempty"`
	// PrefixWriteRate and PrefixReadRate limit the requests per second under each top-level prefix.
	// Excess requests get 503 SlowDown. 0 is unlimited.
	PrefixWriteRate float64    `json:"prefix_write_rate,omitempty"`
	PrefixReadRate  float64    `json:"prefix_read_rate,omitempty"`
	Policy          Policy     `json:"policy,omitzero"`
	Feed            FeedFaults `json:"feed,omitzero"`
}

// FeedFaults describes the delivery of change events.
type FeedFaults struct {
	// Each delivery is late by a uniformly distributed time in [MinDelay, MaxDelay], which also
	// reorders the events.
	MinDelay time.Duration `json:"min_delay,omitempty"`
	MaxDelay time.Duration `json:"max_delay,omitempty"`
	// DuplicateRate is the probability that an event is delivered twice.
	DuplicateRate float64 `json:"duplicate_rate,omitempty"`
	// LossRate is the probability that a write commits without its event.
	LossRate float64 `json:"loss_rate,omitempty"`
	// BatchLimit, if not 0, bounds the messages of one receive, since SQS can return fewer than it has.
	BatchLimit uint `json:"batch_limit,omitempty"`
	// Stalled makes the queue appear empty. The events are delivered once it is cleared.
	Stalled bool `json:"stalled,omitempty"`
}

// Service names a wire protocol of the store, as in a Signature V4 scope.
type Service string

// The services.
const (
	S3  Service = "s3"
	SQS Service = "sqs"
)

// Action is the effect of a Rule.
type Action string

// The actions.
const (
	// 500 InternalError; not applied. A copy or multipart completion gets status 200 with the error in its body.
	Fail       Action = "fail"
	Throttle   Action = "throttle"   // 503 SlowDown; not applied
	Deny       Action = "deny"       // 403 AccessDenied; not applied
	Conflict   Action = "conflict"   // 409 ConditionalRequestConflict for a conditional write; not applied
	Disconnect Action = "disconnect" // the connection is closed; not applied
	Blackhole  Action = "blackhole"  // no reply until the rule is removed, then as Disconnect: a partition
	LoseReply  Action = "lose-reply" // applied, then the connection is closed
	// received and authenticated, then applied after Rule.Delay, even if the client has disconnected
	Delay Action = "delay"
	Hold  Action = "hold" // as Delay, until the rule is removed
)

var actions = []Action{Fail, Throttle, Deny, Conflict, Disconnect, Blackhole, LoseReply, Delay, Hold}

// Rule applies Action to the requests that match all of its non-zero filters.
type Rule struct {
	Action Action        `json:"action"`
	Delay  time.Duration `json:"delay,omitempty"`
	// Probability is the share of matching requests that are affected. 0 stands for 1.
	Probability float64 `json:"probability,omitempty"`

	// AccessKeys lists the affected access keys.
	AccessKeys []string `json:"access_keys,omitempty"`
	Service    Service  `json:"service,omitempty"`
	// Operations lists API names, such as PutObject or ReceiveMessage.
	Operations []string `json:"operations,omitempty"`
	// KeyPrefix matches the object key, the prefix of a listing, or any key of DeleteObjects.
	KeyPrefix string `json:"key_prefix,omitempty"`
	// KeySuffix matches the same key as KeyPrefix. "/" selects the listings of directories, but not the history of a file.
	KeySuffix string `json:"key_suffix,omitempty"`
}

// Matches reports whether the filters of r select a request.
func (r *Rule) Matches(accessKey string, service Service, operation string, keys []string) bool {
	return (len(r.AccessKeys) == 0 || slices.Contains(r.AccessKeys, accessKey)) &&
		(r.Service == "" || r.Service == service) &&
		(len(r.Operations) == 0 || slices.Contains(r.Operations, operation)) &&
		(r.KeyPrefix == "" && r.KeySuffix == "" ||
			slices.ContainsFunc(keys, func(key string) bool {
				return strings.HasPrefix(key, r.KeyPrefix) && strings.HasSuffix(key, r.KeySuffix)
			}))
}

// GetProfile returns the faults of the profile "local" (none) or "s3" (typical of Amazon S3).
func GetProfile(name string) (Faults, error) {
	switch name {
	case "local":
		return Faults{}, nil
	case "s3":
		return Faults{Latency: 15 * time.Millisecond, Feed: FeedFaults{MaxDelay: 2 * time.Second, DuplicateRate: 0.05}}, nil
	}
	return Faults{}, fmt.Errorf("unknown store profile %q, expected local or s3", name)
}

// Validate returns an error that names the first field that is out of range.
func (f *Faults) Validate() error {
	probabilities := map[string]float64{"feed.duplicate_rate": f.Feed.DuplicateRate, "feed.loss_rate": f.Feed.LossRate}
	durations := map[string]time.Duration{
		"latency": f.Latency, "feed.min_delay": f.Feed.MinDelay, "feed.max_delay": f.Feed.MaxDelay,
	}
	for index, rule := range f.Rules {
		if !slices.Contains(actions, rule.Action) {
			return fmt.Errorf("rules[%d].action is %q, expected one of %v", index, rule.Action, actions)
		}
		if rule.Service != "" && rule.Service != S3 && rule.Service != SQS {
			return fmt.Errorf("rules[%d].service is %q, expected s3 or sqs", index, rule.Service)
		}
		probabilities[fmt.Sprintf("rules[%d].probability", index)] = rule.Probability
		durations[fmt.Sprintf("rules[%d].delay", index)] = rule.Delay
	}
	for name, probability := range probabilities {
		if probability < 0 || probability > 1 {
			return fmt.Errorf("%s is %v, expected 0 to 1", name, probability)
		}
	}
	for name, duration := range durations {
		if duration < 0 {
			return fmt.Errorf("%s is %v, expected at least 0", name, duration)
		}
	}
	if f.Feed.MaxDelay < f.Feed.MinDelay {
		return fmt.Errorf("feed.max_delay %v is less than feed.min_delay %v", f.Feed.MaxDelay, f.Feed.MinDelay)
	}
	if f.PrefixWriteRate < 0 || f.PrefixReadRate < 0 {
		return fmt.Errorf("prefix_write_rate %v or prefix_read_rate %v is negative", f.PrefixWriteRate, f.PrefixReadRate)
	}
	return nil
}
