package bucket

import (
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
	// maxPollerCount bounds the batches in progress. Each poller holds one until it is handled.
	maxPollerCount = 256
	// longPollTime also bounds how long a poll on a dead connection hides new events.
	longPollTime = 5 * time.Second
	// visibilityTimeout is the delay before the messages of a crashed gateway are delivered again.
	visibilityTimeout = 10 * time.Second
	// batchingDelay lets a batch fill after a partial one, which bounds the request rate at low load.
	batchingDelay   = 5 * time.Millisecond
	queueRetryDelay = 500 * time.Millisecond
)

// queueConsumer polls SQS with as many pollers as the load needs: one more after each full batch,
// and one fewer after each partial batch, but always one that is not busy handling.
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
		events, receipts, err := q.receiveBatch(ctx)
		isFull := len(receipts) == maxBatchMessages
		isLastReceiver := q.receiverCount.Add(-1) == 0
		delay = batchingDelay
		if isFull {
			delay = 0
		}
		if len(receipts) > 0 {
			if isFull || isLastReceiver {
				q.startPoller(ctx, delay)
			}
			if err = q.handle(ctx, events); err == nil {
				err = q.deleteBatch(ctx, receipts)
			}
		}
		if err != nil && ctx.Err() == nil {
			q.errorLog.Do(func() { slog.Warn("the change feed failed; retrying", "error", err) })
			delay, isFull = queueRetryDelay, false
		}
		if isFull {
			q.receiverCount.Add(1)
		} else if !q.receiverCount.CompareAndSwap(0, 1) {
			return
		}
	}
}

// receiveBatch returns a receipt for a malformed message too, so that it is deleted and not redelivered forever.
func (q *queueConsumer) receiveBatch(ctx context.Context) (events []Event, receipts []receiptEntry, err error) {
	response, err := q.call(ctx, receiveMessage, longPollTime, struct {
		QueueURL                                                string `json:"QueueUrl"`
		MaxNumberOfMessages, WaitTimeSeconds, VisibilityTimeout int
	}{q.client.config.QueueURL, maxBatchMessages, int(longPollTime.Seconds()), int(visibilityTimeout.Seconds())})
	if err != nil {
		return nil, nil, err
	}
	gjson.GetBytes(response.body, "Messages").ForEach(func(_, message gjson.Result) bool {
		message.ForEach(func(key, value gjson.Result) bool {
			switch key.Str {
			case "ReceiptHandle":
				receipts = append(receipts, receiptEntry{strconv.Itoa(len(receipts)), value.Str})
			case "Body":
				if events, err = q.client.appendEvents(events, value.Str); err != nil {
					malformedMessages.Inc()
					q.errorLog.Do(func() { slog.Warn("discarding a feed message", "error", err) })
				}
			}
			return true
		})
		return true
	})
	return events, receipts, nil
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
