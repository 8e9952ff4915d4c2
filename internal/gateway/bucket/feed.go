package bucket

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
)

var (
	feedEvents = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_bucket_events_total", Help: "Events that the change feeds delivered for served keys.",
	})
	malformedMessages = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_bucket_malformed_messages_total", Help: "Feed messages that could not be decoded.",
	})
	invalidEvents = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_bucket_invalid_events_total",
		Help: "Events that were discarded because no object can have their key or version id.",
	})
)

// EventHandler processes a batch of events. It returns one result for each: nil once its effect is
// durable. After an error the event's message is delivered again. It is called concurrently.
type EventHandler func(ctx context.Context, events []Event) []error

// HasFeed reports whether a change feed is configured. Without one, only scanning finds changes.
func (c *Client) HasFeed() bool { return c.queue != nil || c.config.WebhookListen != "" }

// ConsumeFeed passes the events of every configured feed to handle until ctx ends. It outlasts feed
// outages, and returns an error only if the webhook cannot listen.
func (c *Client) ConsumeFeed(ctx context.Context, handle EventHandler) error {
	countAndHandle := func(ctx context.Context, events []Event) []error {
		if len(events) == 0 {
			return nil
		}
		feedEvents.Add(float64(len(events)))
		return handle(ctx, events)
	}
	group, ctx := errgroup.WithContext(ctx)
	if c.queue != nil {
		group.Go(func() error {
			(&queueConsumer{client: c, handle: countAndHandle}).run(ctx)
			return nil
		})
	}
	if c.config.WebhookListen != "" {
		group.Go(func() error { return c.serveWebhook(ctx, countAndHandle) })
	}
	<-ctx.Done()
	return group.Wait()
}
