package engine_test

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

var conflictSuffix = regexp.MustCompile(`\.conflict-\S+`)

func parseProgram(text string) (program []operation) {
	for step := range strings.SplitSeq(text, "; ") {
		program = append(program, operation(step))
	}
	return program
}

// runProgram runs program before any import or export of its steps, and checks the promises.
func runProgram(t *testing.T, setup, program string) *world {
	w := newWorld(settings{})
	w.runSetup(parseProgram(setup)...)
	clear(w.bucket.requestCounts)
	w.usersFirst = true
	w.runUntilIdle(parseProgram(program)...)
	requestCounts := maps.Clone(w.bucket.requestCounts)
	w.checkConvergence()
	require.NoError(t, w.violation)
	w.bucket.requestCounts = requestCounts
	return w
}

// formatObjects shows a conflict copy of KEY as KEY.conflict, and a retained one as KEY.retained.
func formatObjects(objects map[string]string) string {
	var items []string
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		path, isRetained := strings.CutPrefix(key, keymap.RetainedPrefix)
		suffix := ".conflict"
		if isRetained {
			suffix = ".retained"
		}
		items = append(items, conflictSuffix.ReplaceAllString(path, suffix)+"="+strings.TrimLeft(objects[key], "t0"))
	}
	slices.SortStableFunc(items, func(left, right string) int {
		leftKey, _, _ := strings.Cut(left, "=")
		rightKey, _, _ := strings.Cut(right, "=")
		return strings.Compare(leftKey, rightKey)
	})
	return strings.Join(items, " ")
}

// The expected objects are KEY=N, where N counts the writes of setup and program from 1.
func TestRacesFollowTheConflictRule(t *testing.T) {
	for _, test := range []struct{ name, setup, program, expected string }{
		{"PUT against a save", "list .; PUT a", "save a; PUT a", "a=3 a.conflict=2"},
		{"delete against a save", "list .; PUT a", "save a; DELETE a", "a.conflict=2"},
		{"PUT against an unlink", "list .; PUT a", "remove a; PUT a", "a=2"},
		{"PUT against a rename", "list .; PUT a", "rename a b; PUT a", "a=2 b=1"},
		{"PUT against a rename over the key", "list .; PUT a", "save b; rename b a; PUT a", "a=3 a.conflict=2"},
		{"PUT against a chmod", "list .; PUT a", "chmod a; PUT a", "a=2"},
		{"equal bytes below a save", "list .; PUT a", "save a; REPEAT a", "a=2 a.conflict=3"},
		{"equal bytes below a delete", "list .; PUT a", "remove a; REPEAT a", "a=2"},
		{"multipart upload below a save", "list .; PUT a; save a", "MULTIPART a", "a=2 a.conflict=3"},
		{"upload that both sides deleted", "list .; PUT a", "DELETE a; MULTIPART a; remove a", ""},
		{"copy of an export is imported", "list .; save a", "COPY a b; COPY a a", "a=3 b=2"},
		{"swap of files", "list .; PUT a; PUT b", "rename a c; rename b a; rename c b", "a=2 b=1"},
		{"swap of directories", "PUT d/a; PUT e/a; PUT e/s/b", "rename d f; rename e d; rename f e", "d/a=2 d/s/b=3 e/a=1"},
		{"swap of imported directories", "PUT d/a; PUT e/a; import .", "rename d f; rename e d; rename f e", "d/a=2 e/a=1"},
		{
			"swap below a renamed directory", "PUT c/d/a; import .; rename c s; PUT s/e/a", "rename s/e s/f; rename s/d s/e",
			"s/e/a=1 s/f/a=2",
		},
		{"rename and rename back", "PUT d/a; PUT d/s/b", "rename d e; rename e d", "d/a=1 d/s/b=2"},
		{"PUT under the old prefix", "PUT d/s/a", "rename d e; PUT d/s/a", "d/s/a=2 e/s/a=1"},
		{"save inside a moving tree", "PUT d/s/a", "rename d e; save e/s/a", "e/s/a=2"},
		{"marker moves with its directory", "PUT d/; PUT d/s/", "rename d e", "e/= e/s/="},
		{
			"upload below the delete of a marker that moves back", "PUT d/; import .; rename d e",
			"MULTIPART d/; rename e d", "d/=1",
		},
		{"unlink of the last file", "list .; PUT d/a", "remove d/a", "d/="},
		{"delete of the last key", "list .; PUT d/s/a", "DELETE d/s/a", ""},
		{"recursive removal", "PUT d/s/a", "remove d/s/a; remove d/s; remove d; stat d", ""},
		{"old name of a moving directory is free", "PUT d/a", "rename d e; mkdir d", "d/= e/a=1"},
		{"file beside a directory", "list .; PUT d; PUT d/a", "save d%s3object; rename d e", "d=3 e/a=2"},
		{"odd keys", "PUT a//b; PUT /c; PUT d/../e", "rename a f", "/c=2 d/../e=3 f//b=1"},
	} {
		t.Run(test.name, func(t *testing.T) {
			require.Equal(t, test.expected, formatObjects(runProgram(t, test.setup, test.program).readBucket()))
		})
	}
}

func TestBucketRequestCounts(t *testing.T) {
	for _, test := range []struct {
		name, setup, program string
		expected             map[string]int
	}{
		{"the event of an export needs no HEAD", "list .", "save a; save a", map[string]int{"PUT": 1}},
		{
			"an import without permissions needs one HEAD and one listing", "list .", "PUT d/s/a",
			map[string]int{"HEAD": 1, "HISTORY": 1},
		},
		{"events below an unused directory need none", "PUT d/a; list .", "PUT d/b; PUT d/s/c", map[string]int{}},
		{"a temporary file is never exported", "list .; PUT a", "save b; rename b a", map[string]int{"PUT": 1}},
		{"a rename back writes nothing", "list .; PUT d/a", "rename d e; rename e d", map[string]int{}},
	} {
		t.Run(test.name, func(t *testing.T) {
			require.Equal(t, test.expected, runProgram(t, test.setup, test.program).bucket.requestCounts)
		})
	}
}

// The GETs compare the first block of the two versions, which have one size.
func TestRaceWindowAddsOnlyTheWriteOfItsCopy(t *testing.T) {
	for program, expected := range map[string]map[string]int{
		"wait .; PUT a":    {"HEAD": 1, "HISTORY": 1, "GET": 2},
		"PUT a":            {"HEAD": 1, "HISTORY": 1, "GET": 2, "PUT": 1},
		"DELETE a":         {"HEAD": 1, "HISTORY": 1},
		"wait .; save a":   {"PUT": 1},
		"save a; wait .":   {"PUT": 1},
		"wait .; remove a": {"HEAD": 1, "DELETE": 1},
	} {
		w := newWorld(settings{raceWindow: defaultRaceWindow})
		w.runSetup(parseProgram("list .; save a")...)
		clear(w.bucket.requestCounts)
		w.runUntilIdle(parseProgram(program)...)
		require.Equal(t, expected, w.bucket.requestCounts, program)
	}
}

func TestTombstonesAreReclaimedAfterTwoGenerations(t *testing.T) {
	w := runProgram(t, "list .; PUT a; PUT d/b; save c", "DELETE a; DELETE d/b; remove c")
	countRows := func() (rowCount int) {
		const recordTable, tombstoneTable = 0x40, 0x43
		for _, state := range w.simulator.States {
			for _, table := range []byte{recordTable, tombstoneTable} {
				kv.ScanPrefix(state, []byte{table}, func(_, _ []byte) bool { rowCount++; return true })
			}
		}
		return rowCount
	}
	for generation, expected := range []int{6, 6, 0} {
		for shard := range listShards() {
			require.EqualValues(t, 1, mustCall(w, keytable.Tick.Operation, shard, &wire.Empty{}).TickCount)
			mustCall(w, keytable.Reclaim.Operation, shard, &keytable.Reclamation{Generation: uint64(generation) + 1})
		}
		require.Equal(t, expected, countRows())
	}
	late := keytable.Transition{Key: "a", Import: &keytable.Import{Version: keytable.Version{ID: "v1"}}}
	results := mustCall(w, keytable.Apply.Operation, keytable.GetShard("a", shardCount), &keytable.TransitionBatch{
		Transitions: []keytable.Transition{late},
	})
	require.Equal(t, []bool{false}, results.Applied, "an observation older than the tombstone must not apply")
}

func TestImportedSubtreeNeedsNoListing(t *testing.T) {
	var setup []string
	for index := range 40 {
		setup = append(setup, fmt.Sprintf("PUT d/%d/%d/%d", index%3, index%7, index))
	}
	// A move scans the history of the last key of each page, whose listing did not show that it has one version.
	const movedPageEndCount = 4 // 13 keys, 3 in a page
	for program, maxScanCount := range map[string]int{"list d/1/1": 1, "rename d/2 d/x": movedPageEndCount} {
		w := runProgram(t, strings.Join(setup, "; ")+"; import .", program)
		require.Zero(t, w.bucket.requestCounts["LIST"])
		require.LessOrEqual(t, w.bucket.requestCounts["HISTORY"], maxScanCount,
			"history scans must not grow with the keys of a page")
	}
}

// interruptedStore advances the clock with each listing, and fails after remainingCount of them.
type interruptedStore struct {
	*modelBucket
	remainingCount int
}

func (s *interruptedStore) ListVersions(ctx context.Context, query bucket.VersionsRequest) (*bucket.Page, error) {
	if s.remainingCount--; s.remainingCount < 0 {
		return nil, errThrottled
	}
	s.world.advanceClock()
	return s.modelBucket.ListVersions(ctx, query)
}

func TestInterruptedImportResumesFromItsCheckpoint(t *testing.T) {
	const keyCount = 30
	w := newWorld(settings{})
	for index := range keyCount {
		w.runUntilIdle(operation(fmt.Sprintf("PUT %d/%d", index%4, index)))
	}
	var listedCounts []uint64
	for _, pageCount := range []int{4, keyCount} {
		procedures := w.newEngine(caller{world: w})
		procedures.Store = &interruptedStore{w.bucket, pageCount}
		job := procedures.NewSubtreeImport()
		w.startActor("import", false, func() { _ = job.Run(background, model.RootDirectory) })
		w.runUntilIdle()
		listedCounts = append(listedCounts, job.GetKeyCount())
	}
	require.Equal(t, []uint64{12, keyCount - 12}, listedCounts)
	require.Equal(t, convertToTree(w.readBucket()), w.readMount())
}
