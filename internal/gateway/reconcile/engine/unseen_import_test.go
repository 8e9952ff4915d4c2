package engine_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

func TestRacingObjectSurvivesDirectoryRenames(t *testing.T) {
	for _, program := range []string{
		"rename d e; mkdir d; rename n/a d/a; remove e/a",
		"rename d e; remove e/a; mkdir d; rename n/a d/a",
		"remove d/a; rename d e; mkdir d; rename n/a d/a",
		"rename d e; rename n d; remove e/a",
		"remove d/a; remove d; rename n d",
		"remove d/a; remove d; rename n/a n/t; rename n d; rename d/t d/a",
		"rename d e; remove e/a; " + strings.Repeat("reclaim .; ", 5) + "rename n d",
		"rename d e; remove e/a; rename n d; rename d/a t; rename t d/a; chmod d/a",
	} {
		t.Run(program, func(t *testing.T) {
			for _, setup := range []string{
				"list .; mkdir n", "list .; mkdir n; mkdir a; rename a d", "list .; mkdir n; mkdir b; rename b d",
			} {
				objects := runSequentially(t, defaultChooser{}, setup, "save n/a; PUT d/a; "+program)
				require.Contains(t, objects, "d/a=1 d/a.conflict=2")
				require.Equal(t, 1, strings.Count(objects, "conflict"), objects)
				objects = runSequentially(t, defaultChooser{}, setup,
					"PUT d/a; "+strings.Repeat("reclaim .; ", 5)+"save n/a; "+program)
				require.Contains(t, objects, "d/a=2")
				require.NotContains(t, objects, "conflict")
			}
		})
	}
}

func TestRacingObjectOutlivesTheRecordOfItsVacantName(t *testing.T) {
	const generationCount = 3 * 1024
	longTime := strings.Repeat("; reclaim .", 5)
	w := newWorld(settings{})
	w.runSetup(parseProgram("list .; save old; PUT a; PUT b; save new; remove a; remove b" + longTime)...)
	for shard := range listShards() {
		for range generationCount {
			mustCall(w, namespace.Reclaim.Operation, shard, &namespace.Reclamation{
				Generation: namespace.GetGeneration(w.simulator.States[shard]) + 1,
			})
		}
	}
	w.runUntilIdle(parseProgram("rename old a; rename new b")...)
	require.Equal(t, "a=1 a.conflict=2 b=4", formatObjects(w.readBucket()))
}

func TestExportedFileIsNotOrderedAgainAfterAnElection(t *testing.T) {
	program := "PUT d/a; wait .; save t; rename d e; mkdir d; rename t d/a; elect .; save d/a"
	require.Equal(t, "d/= d/a=3 e/a=1", runSequentially(t, defaultChooser{}, "list .", program))
}
