package reconcile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// fakeNewKeyEngine takes every key for new. The lookup of "stalled/" never returns, and that of "broken/" fails.
type fakeNewKeyEngine struct{ commitTime time.Duration }

func (fakeNewKeyEngine) SelectNewKeys(
	ctx context.Context, _ statemachine.ShardID, keys []engine.KeyHints,
) (*engine.NewKeys, error) {
	selection := &engine.NewKeys{}
	for index, key := range keys {
		if strings.HasPrefix(key.Key, "stalled/") {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		if strings.HasPrefix(key.Key, "broken/") {
			return nil, errors.New("the page is lost")
		}
		selection.Indexes = append(selection.Indexes, index)
	}
	return selection, nil
}

func (e fakeNewKeyEngine) ImportNewKeys(ctx context.Context, _ statemachine.ShardID, _ *engine.NewKeys) error {
	time.Sleep(e.commitTime)
	return ctx.Err()
}

// importFakeEvents returns the code of each event's result, and the keys that were imported with requests.
func importFakeEvents(
	t *testing.T, commitTime time.Duration, events ...[]engine.KeyHints,
) (codes []status.Code, costlyKeys []string) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		s := startScheduler(t, fakeWorker{importKey: func(key string, _ engine.Hints) error {
			mutex.Lock()
			defer mutex.Unlock()
			costlyKeys = append(costlyKeys, key)
			return nil
		}})
		call, awaited := newHintCall(slices.Concat(events...))
		newKeyImporter{fakeNewKeyEngine{commitTime}, s, 1}.importEvents(awaited)
		<-call.done
		for _, result := range call.results {
			codes = append(codes, result.Code)
		}
	})
	return codes, costlyKeys
}

func TestSlowCommitsNeverMakeAnImportUseRequests(t *testing.T) {
	var events []engine.KeyHints
	for index := range maxDeferredEventCount {
		events = append(events, announceVersion(fmt.Sprint("intake/", index), "v1")...)
	}
	codes, costlyKeys := importFakeEvents(t, 100*time.Millisecond, events)
	require.Equal(t, []status.Code{status.OK}, slices.Compact(codes))
	require.Empty(t, costlyKeys)

	codes, costlyKeys = importFakeEvents(t, 2*time.Second, events)
	require.Equal(t, []status.Code{status.OK, status.Pending}, slices.Compact(codes))
	require.Empty(t, costlyKeys)
}

func TestRepeatedDeliveryOfOneVersionNeedsNoRequest(t *testing.T) {
	codes, costlyKeys := importFakeEvents(t, 0,
		announceVersion("a", "v1"), announceVersion("b", "v1"), announceVersion("a", "v1"), announceVersion("b", "v2"))
	require.Equal(t, []status.Code{status.OK}, slices.Compact(codes))
	require.Equal(t, []string{"b"}, costlyKeys)
}

func TestStalledDirectoryPostponesOnlyItsOwnEvents(t *testing.T) {
	codes, costlyKeys := importFakeEvents(t, 0,
		announceVersion("stalled/a", "v1"), announceVersion("intake/a", "v1"), announceVersion("broken/a", "v1"))
	require.Equal(t, []status.Code{status.Pending, status.OK, status.OK}, codes)
	require.Equal(t, []string{"broken/a"}, costlyKeys)
}
