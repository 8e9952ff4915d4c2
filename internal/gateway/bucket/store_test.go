package bucket_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/s3sim/s3simtest"
	"duplexfs.dev/duplexfs/internal/testing/buckettest"
)

func putObject(t *testing.T, client *bucket.Client, key, body string) model.ObjectRef {
	t.Helper()
	written, err := client.Put(t.Context(), key, nil, bucket.Condition{Unconditional: true}, []byte(body))
	require.NoError(t, err)
	return written
}

func requireCode(t *testing.T, expected status.Code, err error) {
	t.Helper()
	require.Equal(t, expected, status.GetCode(err), "error: %v", err)
}

func TestExactlyOneConcurrentConditionalPutSucceeds(t *testing.T) {
	client := buckettest.Open(t)
	base := putObject(t, client, "a", "base")
	var successCount atomic.Int32
	var writers sync.WaitGroup
	for index := range 32 {
		writers.Go(func() {
			if _, err := client.Put(t.Context(), "a", nil, bucket.Condition{ETag: base.ETag},
				fmt.Append(nil, index)); err == nil {
				successCount.Add(1)
			}
		})
	}
	writers.Wait()
	require.EqualValues(t, 1, successCount.Load())
}

func TestConditionsOnDeletedKey(t *testing.T) {
	client := buckettest.Open(t)
	base := putObject(t, client, "a", "base")
	_, err := client.Delete(t.Context(), "a", bucket.Condition{ETag: base.ETag})
	require.NoError(t, err)
	_, err = client.Put(t.Context(), "a", nil, bucket.Condition{ETag: base.ETag}, []byte("resurrected"))
	requireCode(t, status.Stale, err)
	_, err = client.Head(t.Context(), "a", "")
	requireCode(t, status.NotFound, err)
	_, err = client.Put(t.Context(), "a", nil, bucket.Condition{}, []byte("new"))
	require.NoError(t, err)
}

func TestExpiredWriteIsRefused(t *testing.T) {
	client := buckettest.Open(t)
	_, err := client.Put(t.Context(), "a", nil, bucket.Condition{IssuedAt: clock.Now() - bucket.WriteLifetime})
	requireCode(t, status.Unavailable, err)
	require.False(t, bucket.IsOutcomeUnknown(err))
}

func TestHistoryAndOldVersions(t *testing.T) {
	client := buckettest.Open(t)
	first := putObject(t, client, "a", "first version")
	putObject(t, client, "a.sibling", "other")
	expected := []model.VersionID{first.Version}
	for index := range 10 {
		written := putObject(t, client, "a", fmt.Sprint(index))
		marker, err := client.Delete(t.Context(), "a", bucket.Condition{ETag: written.ETag})
		require.NoError(t, err)
		expected = append([]model.VersionID{marker, written.Version}, expected...)
	}
	var actual []model.VersionID
	require.NoError(t, client.ScanHistory(t.Context(), "a", func(version *bucket.Version) bool {
		actual = append(actual, version.Version)
		return true
	}))
	require.Equal(t, expected, actual)

	data := make([]byte, 4)
	require.NoError(t, client.ReadRange(t.Context(), &first, 6, data))
	require.Equal(t, "vers", string(data))
}

func TestListPagesThroughUnusualKeys(t *testing.T) {
	client := buckettest.Open(t)
	expected := []string{"d/a b", "d/a%2B", "d/a&<x>", "d/a+b", "d/sub/", "d/é"}
	for _, key := range expected {
		putObject(t, client, strings.Replace(key, "sub/", "sub/x", 1), "body")
	}
	var actual []string
	for query, hasMore := (bucket.ListRequest{Prefix: "d/", Delimiter: "/", Limit: 2}), true; hasMore; {
		page, err := client.List(t.Context(), query)
		require.NoError(t, err)
		for _, version := range page.Versions {
			object, err := client.Head(t.Context(), version.Key, "")
			require.NoError(t, err)
			require.Equal(t, object.ETag, version.ETag)
			actual = append(actual, version.Key)
		}
		actual = append(actual, page.Prefixes...)
		query.ContinuationToken, hasMore = page.NextContinuationToken, page.IsTruncated
	}
	slices.Sort(actual)
	require.Equal(t, expected, actual)
}

func TestPrefixIsNotAnObjectAndEndsWithItsLastKey(t *testing.T) {
	client := buckettest.Open(t)
	putObject(t, client, "kept/a", "body")
	_, err := client.Delete(t.Context(), "removed/a", bucket.Condition{
		ETag: putObject(t, client, "removed/a", "body").ETag,
	})
	require.NoError(t, err)
	for _, key := range []string{"kept", "kept/"} {
		_, err := client.Head(t.Context(), key, "")
		requireCode(t, status.NotFound, err)
	}
	page, err := client.List(t.Context(), bucket.ListRequest{Delimiter: "/", StartAfter: "kept"})
	require.NoError(t, err)
	require.Equal(t, []string{"kept/"}, page.Prefixes)

	_, err = client.Put(t.Context(), "kept/", nil, bucket.Condition{})
	require.NoError(t, err, "a prefix must not count as an existing directory marker")
}

func TestDeleteObjectsReportsEachKey(t *testing.T) {
	client := buckettest.Open(t)
	var deletions []bucket.Deletion
	for _, key := range []string{"overwritten", "a&b", "control\x01"} {
		deletions = append(deletions, bucket.Deletion{Key: key, ETag: putObject(t, client, key, "old").ETag})
	}
	putObject(t, client, "overwritten", "new")
	results, err := client.DeleteObjects(t.Context(), deletions, 0)
	require.NoError(t, err)
	for index, expected := range [][2]status.Code{
		{status.Stale, status.OK}, {status.OK, status.NotFound}, {status.OK, status.NotFound},
	} {
		requireCode(t, expected[0], results[index].Err)
		_, err := client.Head(t.Context(), deletions[index].Key, "")
		requireCode(t, expected[1], err)
	}
}

func TestWritesWaitForRequiredProbe(t *testing.T) {
	config := buckettest.MakeSimulatorConfig(s3simtest.Start(t, s3simtest.Options{}))
	config.RequireProbe = true
	client, err := bucket.Open(t.Context(), config)
	require.NoError(t, err)
	defer client.Close()
	_, err = client.Put(t.Context(), "a", nil, bucket.Condition{})
	requireCode(t, status.Unavailable, err)

	require.NoError(t, client.Probe(t.Context()))
	capabilities, err := client.GetCapabilities()
	require.NoError(t, err)
	require.NotContains(t, fmt.Sprintf("%+v", capabilities), "false")
	page, err := client.ListVersions(t.Context(), bucket.VersionsRequest{})
	require.NoError(t, err)
	require.Empty(t, page.Versions, "the probe must leave nothing behind")
}

func TestWritesStopWhileVersioningIsSuspended(t *testing.T) {
	store := s3simtest.Start(t, s3simtest.Options{})
	client := buckettest.OpenConfig(t, buckettest.MakeSimulatorConfig(store))
	for _, step := range []struct {
		versioning                   types.BucketVersioningStatus
		expectedCheck, expectedWrite status.Code
	}{{"Suspended", status.Unsupported, status.Unavailable}, {"Enabled", status.OK, status.OK}} {
		_, err := store.S3.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
			Bucket: new(s3simtest.Bucket), VersioningConfiguration: &types.VersioningConfiguration{Status: step.versioning},
		})
		require.NoError(t, err)
		requireCode(t, step.expectedCheck, client.CheckVersioning(t.Context()))
		_, err = client.Put(t.Context(), "a", nil, bucket.Condition{})
		requireCode(t, step.expectedWrite, err)
	}
}

func TestQueueRedeliversEventsAfterHandlerError(t *testing.T) {
	t.Parallel()
	client := buckettest.OpenConfig(t, buckettest.MakeSimulatorConfig(s3simtest.Start(t, s3simtest.Options{})))
	pending := map[model.ObjectRef]bool{}
	for index := range 100 {
		pending[putObject(t, client, fmt.Sprintf("a+b %d", index), "body")] = true
	}
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	var mutex sync.Mutex
	var hasFailed atomic.Bool
	require.NoError(t, client.ConsumeFeed(ctx, func(_ context.Context, events []bucket.Event) []error {
		if !hasFailed.Swap(true) {
			return slices.Repeat([]error{errors.New("no quorum")}, len(events))
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, event := range events {
			assert.Equal(t, bucket.EventCreated, event.Kind)
			delete(pending, model.ObjectRef{Key: event.Key, Version: event.Version, ETag: event.ETag, Size: event.Size})
		}
		if len(pending) == 0 {
			cancel()
		}
		return make([]error, len(events))
	}))
	require.Empty(t, pending)
}
