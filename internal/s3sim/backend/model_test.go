package backend

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/wire"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
)

const shardCount = 5

// repeatingCaller runs each operation twice, as a retry after a lost reply does, and counts calls.
type repeatingCaller struct {
	*statemachine.Simulator
	mutex      sync.Mutex
	callCounts map[statemachine.ShardID]int
}

func (c *repeatingCaller) Call(
	ctx context.Context, shard statemachine.ShardID, id statemachine.OperationID, request wire.Message,
) (wire.Message, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.callCounts[shard]++
	_, _ = c.Simulator.Call(ctx, shard, id, request)
	return c.Simulator.Call(ctx, shard, id, request)
}

func newCaller() *repeatingCaller {
	registry := statemachine.NewRegistry()
	objects.Register(registry)
	chunkref.Register(registry)
	return &repeatingCaller{
		Simulator: statemachine.NewSimulator(registry, shardCount), callCounts: map[statemachine.ShardID]int{},
	}
}

type testContext interface {
	require.TestingT
	Context() context.Context
	Cleanup(func())
}

func startBackend(t testContext, caller statemachine.Caller) *Backend {
	backend := New(caller, &memoryChunks{caller: caller}, func(shard statemachine.ShardID) bool { return shard == 1 })
	var running sync.WaitGroup
	ctx := t.Context()
	running.Go(func() { backend.Run(ctx) })
	t.Cleanup(running.Wait)
	return backend
}

func newPut(bucket *Bucket, key string) objects.Mutation {
	return objects.Mutation{Name: bucket.GetName(key), Versioning: objects.VersioningEnabled, Version: &objects.Version{}}
}

func listAllPages(t testContext, backend *Backend, bucket *Bucket, query ListQuery) (all []objects.ListEntry) {
	for {
		entries, isTruncated, err := backend.List(t.Context(), bucket, query)
		require.NoError(t, err)
		if all = append(all, entries...); !isTruncated {
			return all
		}
		require.Len(t, entries, query.Limit)
		if query.AfterKey = all[len(all)-1].Key; query.Listing != objects.CurrentObjects {
			query.AfterRank = all[len(all)-1].Summary.Rank
		}
	}
}

// histories is the reference model: the versions of each key, newest first.
type histories map[string][]objects.Summary

func (h histories) listEntries(query ListQuery) (entries []objects.ListEntry) {
	for _, key := range slices.Sorted(maps.Keys(h)) {
		for index, summary := range h[key] {
			switch prefix := query.getCommonPrefix(key); {
			case len(key) < len(query.Prefix) || key[:len(query.Prefix)] != query.Prefix:
			case query.Listing == objects.CurrentObjects && (index > 0 || summary.Kind != objects.Object):
			case prefix != "":
				entries = append(entries, objects.ListEntry{Key: prefix, IsPrefix: true})
			default:
				entries = append(entries, objects.ListEntry{Key: key, Summary: summary})
			}
		}
	}
	return slices.Compact(entries)
}

func (h histories) removeVersion(key string, selector objects.Selector) {
	h[key] = slices.DeleteFunc(h[key], func(summary objects.Summary) bool { return summary.GetSelector() == selector })
}

func TestReadsAndListingsMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		caller := newCaller()
		writer, reader := startBackend(t, caller), startBackend(t, caller)
		bucket := &Bucket{ID: 1, Base: simdata.Layer{Count: 12, SizeDivisor: 64}}
		model := histories{}
		for index := range bucket.Base.Count {
			model[bucket.Base.GetKey(index)] = []objects.Summary{bucket.getBaseSummary(index)}
		}
		lastClaim := objects.GetDirectoryName(bucket.Base.GetKey(11))
		keys := rapid.OneOf(rapid.StringMatching(`[ab/]{1,4}`),
			rapid.SampledFrom([]string{lastClaim + "d0.pdf", lastClaim + "d1.pdf", lastClaim + "a/b"}))

		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				mutation := newPut(bucket, keys.Draw(t, "key"))
				mutation.Action = rapid.SampledFrom([]objects.Action{objects.Put, objects.Delete}).Draw(t, "action")
				if rapid.Bool().Draw(t, "is_suspended") {
					mutation.Versioning = objects.VersioningSuspended
					model.removeVersion(mutation.Name.Key, objects.NullVersion)
				}
				summary, err := writer.Mutate(t.Context(), mutation)
				require.NoError(t, err)
				model[mutation.Name.Key] = slices.Insert(model[mutation.Name.Key], 0, summary)
			},
			"delete version": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				if len(model[key]) == 0 {
					t.Skip("the key has no version")
				}
				version := rapid.SampledFrom(model[key]).Draw(t, "version")
				_, err := writer.Mutate(t.Context(), objects.Mutation{
					Action: objects.Delete, Name: bucket.GetName(key), Selector: version.GetSelector(),
				})
				require.NoError(t, err)
				model.removeVersion(key, version.GetSelector())
			},
			"": func(t *rapid.T) {
				query := ListQuery{
					Listing:   rapid.SampledFrom([]objects.Listing{objects.CurrentObjects, objects.AllVersions}).Draw(t, "listing"),
					Prefix:    rapid.SampledFrom([]string{"", "a", "a/", "/", "claims/r00/", lastClaim}).Draw(t, "prefix"),
					Delimiter: rapid.SampledFrom([]string{"/", "", "b"}).Draw(t, "delimiter"),
					Limit:     rapid.IntRange(1, 8).Draw(t, "limit"),
				}
				require.Equal(t, model.listEntries(query), listAllPages(t, reader, bucket, query))

				key := keys.Draw(t, "key")
				current, err := reader.GetVersion(t.Context(), &objects.GetRequest{Name: bucket.GetName(key)})
				require.NoError(t, err)
				require.Equal(t, len(model[key]) > 0, current != nil)
				for _, expected := range model[key] {
					require.Equal(t, model[key][0], current.Summary)
					version, err := reader.GetVersion(t.Context(), &objects.GetRequest{
						Name: bucket.GetName(key), Selector: expected.GetSelector(),
					})
					require.NoError(t, err)
					require.Equal(t, expected, version.Summary)
				}
			},
		})
	})
}

func putKeys(t *testing.T, backend *Backend, bucket *Bucket, format string, count int) {
	for index := range count {
		_, err := backend.Mutate(t.Context(), newPut(bucket, fmt.Sprintf(format, index)))
		require.NoError(t, err)
	}
}

func TestSmallDirectoryIsListedByOneShard(t *testing.T) {
	caller, bucket := newCaller(), &Bucket{ID: 1}
	backend := startBackend(t, caller)
	putKeys(t, backend, bucket, "claims/1/%d", 100)
	putKeys(t, backend, bucket, "claims/%d/a", 100)

	clear(caller.callCounts)
	require.Len(t, listAllPages(t, backend, bucket, ListQuery{Prefix: "claims/1/", Delimiter: "/", Limit: 1000}), 101)
	require.Equal(t, map[statemachine.ShardID]int{objects.GetHomeShard("claims/1/", shardCount): 1}, caller.callCounts)
	require.Len(t, listAllPages(t, backend, bucket, ListQuery{Prefix: "claims/", Delimiter: "/", Limit: 7}), 100)
}

func TestLargeDirectorySplitsWithoutLosingKeys(t *testing.T) {
	const keyCount = 4000
	caller, bucket := newCaller(), &Bucket{ID: 1}
	backend := startBackend(t, caller)
	create := newPut(bucket, "flat/upload")
	create.Action = objects.CreateUpload
	upload, err := backend.Mutate(t.Context(), create)
	require.NoError(t, err)
	putKeys(t, backend, bucket, "flat/%04d", keyCount)
	for shard := range statemachine.ShardID(shardCount) {
		require.Greater(t, caller.callCounts[shard+1], 200)
	}

	// Each new Backend has yet to learn of the split.
	_, err = startBackend(t, caller).GetUpload(t.Context(), &objects.UploadRequest{Name: create.Name, Upload: upload.Rank})
	require.NoError(t, err)
	reader, writer := startBackend(t, caller), startBackend(t, caller)
	entries := listAllPages(t, reader, bucket, ListQuery{Prefix: "flat/", Limit: 1000})
	require.Len(t, entries, keyCount)
	for index, entry := range entries {
		put := newPut(bucket, fmt.Sprintf("flat/%04d", index))
		version, err := reader.GetVersion(t.Context(), &objects.GetRequest{Name: put.Name})
		require.NoError(t, err)
		require.Equal(t, entry.Summary, version.Summary)
		put.Condition.IfAbsent = true
		_, err = writer.Mutate(t.Context(), put)
		require.True(t, s3error.Is(err, s3error.PreconditionFailed), "%s: %v", entry.Key, err)
	}
}

func TestMutationAfterDeadlineHasNoEffect(t *testing.T) {
	caller, bucket := newCaller(), &Bucket{ID: 1}
	backend := startBackend(t, caller)
	put := newPut(bucket, "late")
	put.Deadline, caller.Time = 100, 101
	_, err := backend.Mutate(t.Context(), put)
	require.True(t, s3error.Is(err, s3error.RequestTimeout))
	require.Empty(t, listAllPages(t, backend, bucket, ListQuery{Listing: objects.AllVersions, Limit: 1}))
}
