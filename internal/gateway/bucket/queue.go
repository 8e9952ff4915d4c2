package bucket

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	maxBatchMessages = 10
	// SQS can return fewer messages than it has. So a batch indicates a backlog if it has at least
	// backlogBatchMessages, or if one of them spent backlogQueueTime in the queue.
	backlogBatchMessages = 8
	backlogQueueTime     = 200 * time.Millisecond
	// maxPollerCount bounds the batches in progress. Each poller holds one until it is handled.
	maxPollerCount = 256
	// longPollTime also bounds how long a poll on a dead connection hides new events.
	longPollTime = 5 * time.Second
	// visibilityTimeout is the delay before the messages of a crashed gateway are delivered again.
	visibilityTimeout = 2 * time.Second
	// batchingDelay lets a batch fill after a partial one, which bounds the request rate at low load.
	batchingDelay   = 5 * time.Millisecond
	queuePauseDelay = 50 * time.Millisecond
	queueRetryDelay = 500 * time.Millisecond
)

// queueConsumer polls SQS with as many pollers as the load needs: one more after each batch that
// indicates a backlog, and one fewer after any other, but always one that is not busy handling.
type queueConsumer struct {
	client *Client
	handle EventHandler

	pollers     sync.WaitGroup
	pollerCount atomic.Int32
	// receiverCount counts the pollers that are not handling a batch.
	receiverCount atomic.Int32
	errorLog      rate.Sometimes
}

type receiptEntry struct {
	ID            string `json:"Id"`
	ReceiptHandle string
}

// messageBatch is the result of one receive.
type messageBatch struct {
	messages []queueMessage
	// events holds the events of all messages, in their order.
	events     []Event
	hasBacklog bool
}

type queueMessage struct {
	receiptHandle string
	eventCount    int
}

// SetQueuePaused makes ConsumeFeed leave the messages of the queue to other consumers.
func (c *Client) SetQueuePaused(isPaused bool) { c.isQueuePaused.Store(isPaused) }

func (q *queueConsumer) run(ctx context.Context) {
	q.errorLog.Interval = 10 * time.Second
	q.startPoller(ctx, 0)
	q.pollers.Wait()
}

func (q *queueConsumer) startPoller(ctx context.Context, delay time.Duration) {
	if q.pollerCount.Add(1) > maxPollerCount {
		q.pollerCount.Add(-1)
		return
	}
	q.receiverCount.Add(1)
	q.pollers.Go(func() {
		defer q.pollerCount.Add(-1)
		q.poll(ctx, delay)
	})
}

func (q *queueConsumer) poll(ctx context.Context, delay time.Duration) {
	for ctx.Err() == nil && (delay == 0 || clock.Sleep(ctx, delay) == nil) {
		if q.client.isQueuePaused.Load() {
			delay = queuePauseDelay
			continue
		}
		batch, err := q.receiveBatch(ctx)
		isLastReceiver := q.receiverCount.Add(-1) == 0
		delay = batchingDelay
		if batch.hasBacklog {
			delay = 0
		}
		if len(batch.messages) > 0 {
			if batch.hasBacklog || isLastReceiver {
				q.startPoller(ctx, delay)
			}
			err = q.handleBatch(ctx, &batch)
		}
		if err != nil && ctx.Err() == nil {
			q.errorLog.Do(func() { slog.Warn("the change feed failed; retrying", "error", err) })
			delay, batch.hasBacklog = queueRetryDelay, false
		}
		if batch.hasBacklog {
			q.receiverCount.Add(1)
		} else if !q.receiverCount.CompareAndSwap(0, 1) {
			return
		}
	}
}

// handleBatch deletes each message whose events have all had their effect. That includes a malformed
// message, which has none.
func (q *queueConsumer) handleBatch(ctx context.Context, batch *messageBatch) error {
	results := q.handle(ctx, batch.events)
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

// The message attributes whose difference is the time in the queue, in milliseconds on the clock of SQS.
const (
	sendTimeAttribute    = "SentTimestamp"
	receiveTimeAttribute = "ApproximateFirstReceiveTimestamp"
)

func (q *queueConsumer) receiveBatch(ctx context.Context) (batch messageBatch, err error) {
	response, err := q.call(ctx, receiveMessage, longPollTime, struct {
		QueueURL                                                string `json:"QueueUrl"`
		MaxNumberOfMessages, WaitTimeSeconds, VisibilityTimeout int
		MessageSystemAttributeNames                             []string
	}{
		q.client.config.QueueURL, maxBatchMessages, int(longPollTime.Seconds()), int(visibilityTimeout.Seconds()),
		[]string{sendTimeAttribute, receiveTimeAttribute},
	})
	if err != nil {
		return batch, err
	}
	gjson.GetBytes(response.body, "Messages").ForEach(func(_, message gjson.Result) bool {
		q.decodeMessage(&batch, message)
		return true
	})
	batch.hasBacklog = batch.hasBacklog || len(batch.messages) >= backlogBatchMessages
	return batch, nil
}

func (q *queueConsumer) decodeMessage(batch *messageBatch, encoded gjson.Result) {
	var receiptHandle string
	previousCount := len(batch.events)
	encoded.ForEach(func(key, value gjson.Result) bool {
		switch key.Str {
		case "ReceiptHandle":
			receiptHandle = value.Str
		case "Attributes":
			queueMilliseconds := value.Get(receiveTimeAttribute).Int() - value.Get(sendTimeAttribute).Int()
			batch.hasBacklog = batch.hasBacklog || queueMilliseconds >= backlogQueueTime.Milliseconds()
		case "Body":
			var err error
			if batch.events, err = q.client.appendEvents(batch.events, value.Str); err != nil {
				malformedMessages.Inc()
				q.errorLog.Do(func() { slog.Warn("discarding a feed message", "error", err) })
			}
		}
		return true
	})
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

func (q *queueConsumer) call(ctx context.Context, operation *operation, extraTimeout time.Duration, parameters any) (*response, error) {
	body, err := json.Marshal(parameters)
	if err != nil {
		return nil, err
	}
	return q.client.queue.send(ctx, &request{
		operation:    operation,
		subject:      q.client.config.QueueURL,
		path:         "/",
		headers:      []field{{"content-type", "application/x-amz-json-1.0"}, {"x-amz-target", "AmazonSQS." + operation.name}},
		body:         [][]byte{body},
		extraTimeout: extraTimeout,
	})
}
