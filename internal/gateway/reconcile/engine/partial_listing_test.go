package engine_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// rootReader is a host that lists the root.
type rootReader struct {
	names  []string
	isDone bool
}

// readPage reports false if the first listing must advance.
func (r *rootReader) readPage(t *testing.T, w *world, limit uint32) bool {
	query := namespace.DirectoryQuery{
		Origin:  namespace.Origin{NamesChecked: true},
		Request: protocol.ReadDirectoryRequest{Directory: model.RootDirectory, Limit: limit},
	}
	if len(r.names) > 0 {
		query.Request.After = r.names[len(r.names)-1]
	}
	page, err := namespace.ReadDirectory(background, w.simulator, query)
	if status.Is(err, status.Unlisted) {
		return false
	}
	require.NoError(t, err)
	for _, entry := range page.Entries {
		r.names = append(r.names, entry.Name)
	}
	r.isDone = !page.More
	return true
}

func (w *world) listNextRootPage(t *testing.T) {
	w.startActor("list", false, func() {
		_, err := w.newEngine(caller{world: w}).ListNextPage(background, model.RootDirectory)
		require.NoError(t, err)
	})
	w.runUntilIdle()
}

// The parts make names that sort differently from their keys: directories, aliases and escaped names.
func TestListingDuringTheFirstOneHasEachNameOnce(t *testing.T) {
	parts := []string{"a", "a", "b", "-", "-", ".", "%", "/", "%s3key"}
	for seed := range uint64(1000) {
		random, w := rand.New(rand.NewPCG(seed, 0)), newWorld(settings{})
		for range 5 + random.IntN(30) {
			key := "a"
			for range random.IntN(4) {
				key += parts[random.IntN(len(parts))]
			}
			w.runUntilIdle(operation("PUT " + key))
		}
		var expected []string
		for path := range convertToTree(w.readBucket()) {
			name, _, _ := strings.Cut(path, "/")
			expected = append(expected, name)
		}
		expected = slices.Compact(slices.Sorted(slices.Values(expected)))

		readers := make([]rootReader, 3)
		for slices.ContainsFunc(readers, func(reader rootReader) bool { return !reader.isDone }) {
			reader := &readers[random.IntN(len(readers))]
			if random.IntN(8) == 0 { // A lookup imports a name ahead of the listing.
				w.runUntilIdle(operation("stat " + expected[random.IntN(len(expected))]))
			} else if !reader.isDone && !reader.readPage(t, w, 1+random.Uint32N(4)) {
				w.listNextRootPage(t)
			}
		}
		for _, reader := range readers {
			require.Equal(t, expected, slices.Sorted(slices.Values(reader.names)),
				"seed %d, keys %q", seed, slices.Sorted(maps.Keys(w.readBucket())))
		}
	}
}

func TestFirstPageIsServedWhateverTheNamesHaveInCommon(t *testing.T) {
	for _, pattern := range []string{"PUT scan-N.pdf", "PUT file.N", "PUT 2027-01-N/scan", "PUT cN"} {
		w := newWorld(settings{})
		for _, digit := range "123456789" {
			w.runUntilIdle(operation(strings.ReplaceAll(pattern, "N", string(digit))))
		}
		w.listNextRootPage(t)
		var reader rootReader
		require.True(t, reader.readPage(t, w, 100), pattern)
		require.Len(t, reader.names, w.bucket.pageLength-1, pattern)
		require.False(t, reader.isDone, pattern)
	}
}
