package s3sim_test

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/sqs"
	"github.com/aws/aws-sdk-go-v2/service/sqs/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
	"duplexfs.dev/duplexfs/internal/s3sim/s3simtest"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
)

const (
	waitTimeout  = 90 * time.Second
	pollInterval = 20 * time.Millisecond
)

// consumeEvents receives and deletes messages until the queue is empty. It returns the distinct
// events, each as "NAME KEY VERSION".
func consumeEvents(t *testing.T, clients s3simtest.Clients) map[string]bool {
	events := map[string]bool{}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	for {
		statistics, err := clients.Admin.GetStatistics(ctx)
		require.NoError(t, ctx.Err())
		if err == nil && statistics.QueuedEvents == 0 {
			return events
		}
		received, err := clients.SQS.ReceiveMessage(ctx, &sqs.ReceiveMessageInput{
			QueueUrl: &clients.QueueURL, MaxNumberOfMessages: 10, VisibilityTimeout: 2,
		})
		require.NoError(t, err)
		deletion := &sqs.DeleteMessageBatchInput{QueueUrl: &clients.QueueURL}
		for _, message := range received.Messages {
			var notification struct {
				Event   string
				Records []struct {
					EventName string
					S3        struct {
						Object struct{ Key, VersionID string }
					}
				}
			}
			require.NoError(t, json.Unmarshal([]byte(*message.Body), &notification))
			for _, record := range notification.Records {
				notification.Event = record.EventName + " " + record.S3.Object.Key + " " + record.S3.Object.VersionID
			}
			events[notification.Event] = true
			deletion.Entries = append(deletion.Entries, types.DeleteMessageBatchRequestEntry{
				Id: message.MessageId, ReceiptHandle: message.ReceiptHandle,
			})
		}
		if len(deletion.Entries) > 0 {
			// A deletion fails while its shard has no leader, and these clients do not retry.
			require.EventuallyWithT(t, func(collect *assert.CollectT) {
				deleted, err := clients.SQS.DeleteMessageBatch(ctx, deletion)
				require.NoError(collect, err)
				require.Len(collect, deleted.Successful, len(deletion.Entries))
			}, waitTimeout, pollInterval)
		}
	}
}

func TestFeedAnnouncesEachChangeUnlessLost(t *testing.T) {
	t.Parallel()
	store := s3simtest.Start(t, s3simtest.Options{})
	created := putObject(t, store.S3, "a/b c+\"", "body")
	deleted, err := store.S3.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new("d")})
	require.NoError(t, err)
	require.NoError(t, store.Admin.SetFaults(t.Context(), control.Faults{Feed: control.FeedFaults{LossRate: 1}}))
	putObject(t, store.S3, "lost", "body")

	require.Equal(t, map[string]bool{
		"s3:TestEvent": true,
		"ObjectCreated:Put a/b+c%2B%22 " + *created.VersionId:       true,
		"ObjectRemoved:DeleteMarkerCreated d " + *deleted.VersionId: true,
	}, consumeEvents(t, store.Clients))
	_, err = store.SQS.ReceiveMessage(t.Context(), &sqs.ReceiveMessageInput{
		QueueUrl: &store.QueueURL, MaxNumberOfMessages: 11,
	})
	requireCode(t, "InvalidParameterValue", err)
	_, err = store.SQS.GetQueueUrl(t.Context(), &sqs.GetQueueUrlInput{QueueName: new("absent")})
	requireCode(t, "QueueDoesNotExist", err)
}

func TestRulesAffectOnlyMatchingRequests(t *testing.T) {
	t.Parallel()
	store := s3simtest.Start(t, s3simtest.Options{})
	keys := store.Root.Derive("gateway-1")
	gateway := store.NewClients(1, keys)
	require.ErrorContains(t, gateway.Admin.ResetFaults(t.Context()), "root credentials")
	require.ErrorContains(t, store.Admin.SetFaults(t.Context(), control.Faults{Rules: []control.Rule{{Action: "other"}}}),
		"rules[0].action")

	actions := []control.Action{control.Fail, control.Throttle, control.Deny, control.Disconnect, control.LoseReply}
	for _, action := range actions {
		require.NoError(t, store.Admin.SetFaults(t.Context(), control.Faults{
			Rules: []control.Rule{{Action: action, AccessKeys: []string{keys.AccessKey}, KeyPrefix: "faulty/"}},
		}))
		key := "faulty/" + string(action)
		_, err := gateway.S3.PutObject(t.Context(), newPut(key, "body"))
		require.Error(t, err, action)
		_, err = store.S3.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: bucket, Key: &key})
		require.Equal(t, action == control.LoseReply, err == nil, "%s: %v", action, err)
		putObject(t, gateway.S3, "healthy", "body")
	}
	statistics, err := store.Admin.GetStatistics(t.Context())
	require.NoError(t, err)
	require.Equal(t, map[string]int64{"PutObject": 2 * int64(len(actions))}, statistics.Requests[keys.AccessKey])
}

func TestHeldWriteLandsAfterItsClientDisconnects(t *testing.T) {
	t.Parallel()
	store := s3simtest.Start(t, s3simtest.Options{})
	require.NoError(t, store.Admin.SetFaults(t.Context(), control.Faults{
		Rules: []control.Rule{{Action: control.Hold, Operations: []string{"PutObject"}}},
	}))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() {
		_, err := store.S3.PutObject(ctx, newPut("key", "late"))
		result <- err
	}()
	require.Eventually(t, func() bool {
		statistics, _ := store.Admin.GetStatistics(t.Context())
		return statistics.HeldRequests == 1
	}, waitTimeout, pollInterval)
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)

	head := &s3.HeadObjectInput{Bucket: bucket, Key: new("key")}
	_, err := store.S3.HeadObject(t.Context(), head)
	requireCode(t, "NotFound", err)
	require.NoError(t, store.Admin.ResetFaults(t.Context()))
	require.Eventually(t, func() bool {
		_, err := store.S3.HeadObject(t.Context(), head)
		return err == nil
	}, waitTimeout, pollInterval)
}

func TestPrefixRateLimit(t *testing.T) {
	t.Parallel()
	store := s3simtest.Start(t, s3simtest.Options{})
	require.NoError(t, store.Admin.SetFaults(t.Context(), control.Faults{PrefixWriteRate: 0.001}))
	putObject(t, store.S3, "a/1", "body")
	_, err := store.S3.PutObject(t.Context(), newPut("a/b/2", "body"))
	requireCode(t, "SlowDown", err)
	putObject(t, store.S3, "b/1", "body")
}

func TestExactlyOneConditionalWriteSucceeds(t *testing.T) {
	t.Parallel()
	store := s3simtest.Start(t, s3simtest.Options{NodeCount: 3})
	base := putObject(t, store.S3, "key", "base")
	putIfBase := func(ctx context.Context, node uint64, body string) error {
		input := newPut("key", body)
		input.IfMatch = base.ETag
		_, err := store.NewClients(node, store.Root).S3.PutObject(ctx, input)
		return err
	}
	// The isolated leader still has the base version as current.
	isolated, _ := store.Cluster.WaitForLeader(objects.GetHomeShard("key", store.Cluster.Node(1).ShardCount()))
	store.Cluster.IsolateNode(isolated.ID())

	var successCount atomic.Int32
	var writers sync.WaitGroup
	for index := range uint64(32) {
		writers.Go(func() {
			if err := putIfBase(t.Context(), (isolated.ID()+index%2)%3+1, fmt.Sprint(index)); err == nil {
				successCount.Add(1)
			} else {
				assert.ErrorContains(t, err, "PreconditionFailed")
			}
		})
	}
	writers.Wait()
	require.EqualValues(t, 1, successCount.Load())

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.Error(t, putIfBase(ctx, isolated.ID(), "stale"))
	store.Cluster.HealNode(isolated.ID())
	store.Cluster.WaitUntilHealthy()
	listing, err := store.S3.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: bucket})
	require.NoError(t, err)
	require.Len(t, listing.Versions, 2)
}

func TestObjectsAndEventsSurviveRestartWithoutOneNode(t *testing.T) {
	t.Parallel()
	store := s3simtest.Start(t, s3simtest.Options{NodeCount: 3})
	bodies, expectedEvents := map[string]string{}, map[string]bool{"s3:TestEvent": true}
	for index := range 20 {
		key := fmt.Sprintf("%d/key", index)
		bodies[key] = string(simdata.NewDocument(simdata.Header{}, index*20_000))
		expectedEvents["ObjectCreated:Put "+key+" "+*putObject(t, store.S3, key, bodies[key]).VersionId] = true
	}
	store.Cluster.WaitUntilHealthy()
	store.Cluster.StopAll()
	store.Cluster.StartNode(2)
	store.Cluster.StartNode(3)
	store.Cluster.VouchForRunningNodes()
	store.Cluster.WaitUntilReady()

	clients := store.NewClients(2, store.Root)
	for key, body := range bodies {
		require.True(t, body == readObject(t, clients.S3, s3.GetObjectInput{Key: &key}), key)
	}
	require.Equal(t, expectedEvents, consumeEvents(t, clients))
}
