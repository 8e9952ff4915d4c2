package engine_test

import (
	"os"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(2000) // The live heap is a few MB, so the default collects constantly.
	os.Exit(m.Run())
}

// lateWriteChooser makes the first bucket write take effect after all else.
type lateWriteChooser struct {
	defaultChooser
	hasChosen bool
}

func (c *lateWriteChooser) chooseFault(count int, _ bool) int {
	if count != writeFaultCount || c.hasChosen {
		return 0
	}
	c.hasChosen = true
	return lateWriteFault
}

// runSequentially lets both sides converge after each step of program, and returns the final objects.
func runSequentially(t *testing.T, faults chooser, setup, program string) string {
	w := newWorld(settings{raceWindow: defaultRaceWindow})
	w.bucket.uploadKeys = listUploadKeys(parseProgram(program))
	w.runSetup(parseProgram(setup)...)
	w.chooser = faults
	w.runUntilIdle(parseProgram(program)...)
	w.checkConvergence()
	require.NoError(t, w.violation)
	return formatObjects(w.readBucket())
}

// The root and d are on different shards. The expected objects are as in TestRacesFollowTheConflictRule.
func TestRacesWithExportedFilesFollowTheConflictRule(t *testing.T) {
	longTime := strings.Repeat("reclaim .; ", 5)
	for _, test := range []struct{ name, program, expected string }{
		{"backup and rename", "save t; PUT d/a; rename d/a b; rename t d/a; remove b", "d/= d/a=2 d/a.conflict=3"},
		{
			"name that was vacant for long", "save t; PUT d/a; remove d/a; " + longTime + "rename t d/a",
			"d/= d/a=2 d/a.conflict=3",
		},
		{"old temporary file", "save t; PUT d/a; " + longTime + "elect .; rename t u; rename u d/a", "d/a=3 d/a.conflict=2"},
		{"import that boot clocks order first", "PUT d/a; wait .; save t; rename t d/a", "d/a=3"},
		{"import that rounds order first", "PUT d/a; " + longTime + "save t; elect .; rename t d/a",
			"d/a=3 d/a.retained=2"},
		{"import that nothing orders", "PUT d/a; save t; elect .; rename t d/a", "d/a=2 d/a.conflict=3"},
		{"rename of an older object", "PUT t; PUT d/a; wait .; rename t d/a", "d/a=2 d/a.retained=3"},
		{"rename of a newer object", "PUT d/a; PUT d/t; wait .; rename d/t d/a", "d/a=3"},
		{"object that is moved away and back", "rename d/a t; PUT d/a; " + longTime + "rename t d/a",
			"d/= d/a=1 d/a.retained=2"},
		{"object that is moved, edited and moved back", "rename d/a t; PUT d/a; wait .; save t; rename t d/a",
			"d/= d/a=3 d/a.retained=2"},
		{"moved and edited object over an earlier PUT",
			"PUT d/a; PUT d/t; wait .; rename d/t d/u; save d/u; rename d/u d/a", "d/a=4"},
		{"moved and edited object of another shard over a PUT",
			"PUT t; PUT d/a; wait .; rename t u; save u; rename u d/a", "d/a=4 d/a.retained=3"},
		{"edits and renames directly after a copy in place",
			"save t; COPY t t; chmod t; rename t u; rename u t; save t; rename t u; rename u t",
			"d/a=1 t=4 t.retained=3"},
		{"PUT after an election and a chmod", "save d/a; wait .; elect .; chmod d/a; PUT d/a", "d/a=3 d/a.retained=2"},
		{"PUT of equal bytes long after a temporary file", "save d/a; save t; wait .; REPEAT d/a; rename t d/a",
			"d/a=3 d/a.retained=4"},
		{
			"temporary file that was copied in place", "save t; PUT d/a; COPY t t; " + longTime + "rename t d/a",
			"d/a=3 d/a.conflict=4",
		},
		{"edits and renames after a copy in place",
			"save t; COPY t t; wait .; chmod t; rename t u; rename u t; save t; rename t u; rename u t", "d/a=1 t=4"},
		{"PUT in the window, after a copy in place", "save d/a; COPY d/a d/a; PUT d/a", "d/a=4 d/a.retained=3"},
		{"PUT in the window, after a step of the store's clock", "save d/a; STEP .; elect .; PUT d/a",
			"d/a=3 d/a.retained=2"},
		{"PUT in the window", "save d/a; PUT d/a", "d/a=3 d/a.retained=2"},
		{"PUT in the window of a rename", "save t; wait .; rename t d/a; PUT d/a", "d/a=3 d/a.retained=2"},
		{"PUT in the window, after chmod and an election", "save d/a; chmod d/a; elect .; PUT d/a",
			"d/a=3 d/a.retained=2"},
		{"PUT after the window", "save d/a; wait .; chmod d/a; PUT d/a", "d/a=3"},
		{"PUT in the window of a directory move", "rename d e; PUT e/a", "e/a=2 e/a.retained=1"},
		{"PUT after the window of a directory move", "rename d e; wait .; PUT e/a", "e/a=2"},
		{"PUT of equal bytes during a temporary file", "save d/a; wait .; save t; REPEAT d/a; rename t d/a",
			"d/a=4 d/a.conflict=3"},
		{"PUT whose age an election has made unprovable", "save d/a; wait .; elect .; PUT d/a", "d/a=3 d/a.retained=2"},
		{"PUT a window after an election", "save d/a; elect .; wait .; PUT d/a", "d/a=3"},
		{"PUT in the window, and then a delete", "save d/a; PUT d/a; DELETE d/a", "d/a.retained=2"},
		{"backup that is renamed over a later PUT", "save t; wait .; PUT d/a; wait .; rename t d/a",
			"d/a=2 d/a.retained=3"},
		{"backup on the shard of the PUT", "save d/t; wait .; PUT d/a; wait .; elect .; rename d/t d/a",
			"d/a=2 d/a.retained=3"},
		{"backup that replaces a removed PUT", "save t; wait .; PUT d/a; remove d/a; rename t d/a",
			"d/= d/a=2 d/a.retained=3"},
		{"backup of a directory", "mkdir n; save n/a; wait .; PUT d/a; rename d e; rename n d",
			"d/= d/a=2 d/a.retained=3 e/a=3"},
		{"unread PUT in the window", "PUT d/a; save d/a", "d/a=3 d/a.retained=2"},
		{"unread PUT after the window", "PUT d/a; wait .; save d/a", "d/a=3"},
		{"unread PUT that was moved", "PUT t; rename t d/b; save d/b", "d/a=1 d/b=3 d/b.retained=2"},
		{"unlink of an unread PUT", "PUT d/a; remove d/a", "d/="},
		{"hard link that loses", "save d/t; link d/t d/u; PUT d/a; rename d/t d/a", "d/a=3 d/a.conflict=2 d/u=2"},
		{"equal bytes in the window", "save d/a; REPEAT d/a", "d/a=3"},
		{"delete in the window", "save d/a; DELETE d/a", ""},
		{"upload that outlasts the tombstone", "remove d/a; " + longTime + "MULTIPART d/a", "d/= d/a=2"},
		{"lock on the last key of a prefix", "lock d/a; DELETE d/a; PUT d/a; lock d/a", "d/a=2"},
		{"unlock of the last key of a prefix", "lock d/a; DELETE d/a; unlock .", ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			require.Equal(t, test.expected, runSequentially(t, defaultChooser{}, "list .; PUT d/a; wait .",
				test.program))
		})
	}
}

func TestDiscoveredObjectRacesOnlyIfItCanBeNewerThanTheFile(t *testing.T) {
	require.Equal(t, "d/a=2", runSequentially(t, defaultChooser{}, "PUT d/a; list .", "wait .; save t; rename t d/a"))
	require.Equal(t, "d/a=3 d/a.conflict=2", runSequentially(t, defaultChooser{}, "PUT d/a; list .",
		"save t; PUT d/a; "+strings.Repeat("wait .; ", 100)+"rename t d/a"))
}

func TestLateWriteIsRepaired(t *testing.T) {
	for _, test := range []struct{ name, program, expected string }{
		{"creation after an unlink", "save b; remove b", "a=1"},
		{"creation after a delete", "save b; DELETE b", "a=1"},
		{"save over equal bytes", "COPY a b; save a; wait .; COPY b a", "a=4 a.retained=1 b=2"},
		{"delete of equal bytes", "remove a; REPEAT a", "a.conflict=2"},
	} {
		t.Run(test.name, func(t *testing.T) {
			require.Equal(t, test.expected, runSequentially(t, &lateWriteChooser{}, "list .; PUT a", test.program))
		})
	}
}

func TestLateDeleteLeavesRecreatedDirectory(t *testing.T) {
	require.Equal(t, "d/=", runSequentially(t, &lateWriteChooser{}, "list .; mkdir d", "remove d; mkdir d"))
}

func TestObjectClientDeletesMarkerThatWasRestoredOnce(t *testing.T) {
	require.Empty(t, runSequentially(t, &lateWriteChooser{}, "list .; mkdir d", "remove d; mkdir d; DELETE d/; DELETE d/"))
}

func TestRecoveryIntoReclaimedRecordIsRejected(t *testing.T) {
	w := newWorld(settings{})
	recovery := keytable.Transition{
		Key: "a", Import: &keytable.Import{Mode: keytable.ImportRestored, Version: keytable.Version{ID: "v1"}},
	}
	results := mustCall(w, keytable.Apply.Operation, keytable.GetShard("a", shardCount), &keytable.TransitionBatch{
		Transitions: []keytable.Transition{recovery},
	})
	require.Equal(t, []bool{false}, results.Applied)
}

func TestObjectWriteOfVacantNameIsReclaimedAfterTwoEras(t *testing.T) {
	const vacantWriteTable, generationsPerEra = 0x57, 1024
	w, shard := runProgram(t, "list .; PUT a", "remove a"), keytable.GetShard("a", shardCount)
	for _, expected := range []int{1, 0} {
		for range generationsPerEra + 1 {
			mustCall(w, namespace.Reclaim.Operation, shard, &namespace.Reclamation{
				Generation: namespace.GetGeneration(w.simulator.States[shard]) + 1,
			})
		}
		rowCount := 0
		kv.ScanPrefix(w.simulator.States[shard], []byte{vacantWriteTable}, func(_, _ []byte) bool { rowCount++; return true })
		require.Equal(t, expected, rowCount)
	}
}
