package bucket

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

const (
	maxBatchMessages = 10
	// SQS can return fewer messages than it has, so a batch of fullBatchMessages counts as full.
	fullBatchMessages = 8
	// The receivers are too few after backlogBatchCount full batches in sequence, or if a message
	// spent backlogQueueTime in the queue.
	backlogBatchCount = 4
	backlogQueueTime  = 200 * time.Millisecond
	maxReceiverCount  = 256
	// maxHandlerCount bounds the batches in progress. The bound falls to minHandlerCount while their imports time out.
	minHandlerCount = 8
	maxHandlerCount = 1024
	// longPollTime also bounds how long a poll on a dead connection hides new events.
	longPollTime = 5 * time.Second
	// visibilityTimeout is the delay before the messages of a crashed gateway are delivered again.
	visibilityTimeout = 2 * time.Second
	// slowVisibilityTimeout replaces it for as long after a slow batch. Otherwise the messages of an
	// overloaded gateway would return before their deletion, and add to its load.
	slowVisibilityTimeout = 10 * time.Second
	// maxDeliveryTime is far below the lag at which the feed is stale.
	maxDeliveryTime = 10 * time.Second
	// batchingDelay lets a batch fill after a partial one, which bounds the request rate at low load.
	batchingDelay   = 20 * time.Millisecond
	queuePauseDelay = 50 * time.Millisecond
	queueRetryDelay = 500 * time.Millisecond
)

// queueConsumer polls SQS with as few receivers as the load needs, since spare ones divide the
// messages into partial batches: one more after each sign of a backlog, and one fewer after a partial batch.
type queueConsumer struct {
	client *Client
	handle EventHandler

	goroutines    sync.WaitGroup
	receiverCount atomic.Int32
	handlerSlots  *semaphore.Weighted
	// handlerLimit sets handlerWeight, the share of handlerSlots that one batch takes.
	handlerLimit  *workqueue.AdaptiveLimit
	handlerWeight atomic.Int64
	// slowUntil is the clock.Now() up to which slowVisibilityTimeout applies.
	slowUntil atomic.Int64
	errorLog  rate.Sometimes
}

type receiptEntry struct {
	ID            string `json:"Id"`
	ReceiptHandle string
}

// messageBatch is the result of one receive.
type messageBatch struct {
	messages []queueMessage
	// events holds the events of all messages, in their order.
	events []Event
	// isLate says that a message spent backlogQueueTime in the queue.
	isLate bool
}

type queueMessage struct {
	receiptHandle string
	eventCount    int
}

// SetQueuePaused makes ConsumeFeed leave the messages of the queue to other consumers.
func (c *Client) SetQueuePaused(isPaused bool) { c.isQueuePaused.Store(isPaused) }

// SetFeedGate must precede ConsumeFeed, which then calls awaitTurn before each receive from the queue.
func (c *Client) SetFeedGate(awaitTurn func(context.Context) error) { c.awaitFeedTurn = awaitTurn }

func (q *queueConsumer) run(ctx context.Context) {
	q.errorLog.Interval = 10 * time.Second
	q.handlerSlots = semaphore.NewWeighted(maxHandlerCount)
	q.handlerLimit = workqueue.NewAdaptiveLimit(maxHandlerCount, maxHandlerCount, func(limit int) {
		q.handlerWeight.Store(int64(maxHandlerCount / max(limit, minHandlerCount)))
	})
	q.startReceiver(ctx)
	q.goroutines.Wait()
}

// changeReceiverCount reports false instead of leaving the range from 1 to maxReceiverCount.
func (q *queueConsumer) changeReceiverCount(delta int32) bool {
	for {
		count := q.receiverCount.Load()
		if isInRange := count+delta >= 1 && count+delta <= maxReceiverCount; !isInRange ||
			q.receiverCount.CompareAndSwap(count, count+delta) {
			return isInRange
		}
	}
}

func (q *queueConsumer) startReceiver(ctx context.Context) {
	if q.changeReceiverCount(1) {
		q.goroutines.Go(func() { q.receiveBatches(ctx) })
	}
}

func (q *queueConsumer) receiveBatches(ctx context.Context) {
	var delay time.Duration
	for fullCount := 0; ctx.Err() == nil && (delay == 0 || clock.Sleep(ctx, delay) == nil); {
		// The owner of the prefix can use the same queue, and needs each of its messages.
		if q.client.isQueuePaused.Load() || q.client.GetOwnership().State != OwnershipHeld {
			delay = queuePauseDelay
			continue
		}
		batch, err := q.dispatchBatch(ctx)
		delay = 0
		switch {
		case batch.isLate:
			q.startReceiver(ctx)
		case len(batch.messages) >= fullBatchMessages:
			if fullCount++; fullCount%backlogBatchCount == 0 {
				q.startReceiver(ctx)
			}
		case q.changeReceiverCount(-1):
			return
		case err != nil:
			delay = queueRetryDelay
		default:
			delay, fullCount = batchingDelay, 0
		}
	}
}

// dispatchBatch receives a batch once a handler is free, and starts to handle it.
func (q *queueConsumer) dispatchBatch(ctx context.Context) (messageBatch, error) {
	if q.client.awaitFeedTurn != nil {
		err := q.client.awaitFeedTurn(ctx)
		if err != nil {
			return messageBatch{}, err
		}
	}
	weight := q.handlerWeight.Load()
	if err := q.handlerSlots.Acquire(ctx, weight); err != nil {
		return messageBatch{}, err
	}
	batch, err := q.receiveBatch(ctx)
	q.goroutines.Go(func() {
		workqueue.GrowStack()
		defer q.handlerSlots.Release(weight)
		if err := cmp.Or(err, q.handleBatch(ctx, &batch)); err != nil && ctx.Err() == nil {
			q.errorLog.Do(func() { slog.Warn("the change feed failed; retrying", "error", err) })
		}
	})
	return batch, err
}

// handleBatch deletes each message whose events have all had their effect. That includes a malformed
// message, which has none.
func (q *queueConsumer) handleBatch(ctx context.Context, batch *messageBatch) error {
	extendVisibility := func() { q.slowUntil.Store(int64(clock.Now() + slowVisibilityTimeout)) }
	defer time.AfterFunc(visibilityTimeout/2, extendVisibility).Stop()
	startTime := time.Now()
	results := q.handle(ctx, batch.events)
	q.adaptHandlerLimit(startTime, batch.events, results)
	if slices.ContainsFunc(results, func(err error) bool { return status.Is(err, status.Overloaded) }) {
		extendVisibility()
	}
	receipts := make([]receiptEntry, 0, len(batch.messages))
	for index, message := range batch.messages {
		if err := cmp.Or(results[:message.eventCount]...); err == nil {
			receipts = append(receipts, receiptEntry{strconv.Itoa(index), message.receiptHandle})
		} else if ctx.Err() == nil {
			q.errorLog.Do(func() { slog.Warn("an event was not imported and will be delivered again", "error", err) })
		}
		results = results[message.eventCount:]
	}
	if len(receipts) == 0 {
		return nil
	}
	return q.deleteBatch(ctx, receipts)
}

// adaptHandlerLimit leaves an overload in the queue. Otherwise receiving each event many times would take the CPU of
// the imports. A few busy directories do not count, because the events of all others would wait behind theirs.
func (q *queueConsumer) adaptHandlerLimit(startTime time.Time, events []Event, results []error) {
	pendingPrefixes := map[string]bool{}
	for index, err := range results {
		if status.Is(err, status.Pending) {
			prefix, _ := keymap.SplitKey(events[index].Key)
			pendingPrefixes[prefix] = true
		}
	}
	if len(pendingPrefixes) > maxBatchMessages/2 {
		q.handlerLimit.RecordThrottling(startTime)
	} else if len(pendingPrefixes) <= 1 {
		q.handlerLimit.RecordSuccess()
	}
}

// The message attributes whose difference is the time in the queue, in milliseconds on the clock of SQS.
const (
	sendTimeAttribute    = "SentTimestamp"
	receiveTimeAttribute = "ApproximateFirstReceiveTimestamp"
)

func (q *queueConsumer) receiveBatch(ctx context.Context) (batch messageBatch, err error) {
	visibility := visibilityTimeout
	if clock.Now() < time.Duration(q.slowUntil.Load()) {
		visibility = slowVisibilityTimeout
	}
	response, err := q.call(ctx, receiveMessage, longPollTime, struct {
		QueueURL                                                string `json:"QueueUrl"`
		MaxNumberOfMessages, WaitTimeSeconds, VisibilityTimeout int
		MessageSystemAttributeNames                             []string
	}{
		q.client.config.QueueURL, maxBatchMessages, int(longPollTime.Seconds()), int(visibility.Seconds()),
		[]string{sendTimeAttribute, receiveTimeAttribute},
	})
	if err != nil {
		return batch, err
	}
	gjson.GetBytes(response.body, "Messages").ForEach(func(_, message gjson.Result) bool {
		q.decodeMessage(&batch, message)
		return true
	})
	return batch, nil
}

func (q *queueConsumer) decodeMessage(batch *messageBatch, encoded gjson.Result) {
	var receiptHandle string
	var firstReceiveTime time.Time
	previousCount := len(batch.events)
	encoded.ForEach(func(key, value gjson.Result) bool {
		switch key.Str {
		case "ReceiptHandle":
			receiptHandle = value.Str
		case "Attributes":
			receiveMilliseconds := value.Get(receiveTimeAttribute).Int()
			firstReceiveTime = time.UnixMilli(receiveMilliseconds)
			queueMilliseconds := receiveMilliseconds - value.Get(sendTimeAttribute).Int()
			batch.isLate = batch.isLate || queueMilliseconds >= backlogQueueTime.Milliseconds()
		case "Body":
			var err error
			if batch.events, err = q.client.appendEvents(batch.events, value.Str); err != nil {
				malformedMessages.Inc()
				q.errorLog.Do(func() { slog.Warn("discarding a feed message", "error", err) })
			}
		}
		return true
	})
	for index := previousCount; index < len(batch.events); index++ {
		event := &batch.events[index]
		event.WasDeliveredInTime = firstReceiveTime.Sub(event.Time).Abs() < maxDeliveryTime && !event.Time.IsZero()
	}
	batch.messages = append(batch.messages, queueMessage{receiptHandle, len(batch.events) - previousCount})
}

// deleteBatch disregards failed entries: their messages are delivered again, which is harmless.
func (q *queueConsumer) deleteBatch(ctx context.Context, receipts []receiptEntry) error {
	_, err := q.call(ctx, deleteMessageBatch, 0, struct {
		QueueURL string `json:"QueueUrl"`
		Entries  []receiptEntry
	}{q.client.config.QueueURL, receipts})
	return err
}

func (q *queueConsumer) call(
	ctx context.Context, operation *operation, extraTimeout time.Duration, parameters any,
) (*response, error) {
	body, err := json.Marshal(parameters)
	if err != nil {
		return nil, err
	}
	return q.client.queue.send(ctx, &request{
		operation: operation,
		subject:   q.client.config.QueueURL,
		path:      "/",
		headers: []field{
			{"content-type", "application/x-amz-json-1.0"}, {"x-amz-target", "AmazonSQS." + operation.name},
		},
		body:         [][]byte{body},
		extraTimeout: extraTimeout,
	})
}
