package engine_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// modelUsedNames implements engine.UsedNames for a world whose only directory is the root. Every name is in use.
type modelUsedNames struct {
	world *world
	// versionNumbers has the number of each key's newest version at its last BeginWrite.
	versionNumbers map[string]int
	confirmCount   int
}

func (*modelUsedNames) HasName(model.Location) bool { return true }

func (n *modelUsedNames) BeginWrite(location model.Location) {
	history := n.world.bucket.histories[location.Name]
	if len(history) > 0 {
		n.versionNumbers[location.Name] = history[0].number
	}
}

// ConfirmWrite checks that an import has left the check of the name nothing to find.
func (n *modelUsedNames) ConfirmWrite(location model.Location) {
	key, w := location.Name, n.world
	query := &keytable.KeyQuery{Key: key}
	record := mustCall(w, keytable.GetRecord.Operation, keytable.GetShard(key, shardCount), query).Record
	if record.Intent != nil { // The caller is an export.
		return
	}
	n.confirmCount++
	known := w.bucket.findVersion(key, record.GetCurrent().ID)
	if known != nil && known.number < n.versionNumbers[key] {
		w.reportViolation("the check of key %q is dropped at version number %d, expected at least %d",
			key, known.number, n.versionNumbers[key])
	}
}

func TestRandomSchedulesDropOnlyChecksThatAnImportHasMade(t *testing.T) {
	checkRandomSchedules(t, func(random *rand.Rand) scenario {
		verbs := strings.Fields("PUT PUT PUT PUT DELETE save stat wait elect")
		s := scenario{setup: parseProgram("list .; PUT a"), usersFirst: random.IntN(2) == 0}
		s.hasUsedNames = true
		for range 3 + random.IntN(6) {
			s.program = append(s.program, operation(verbs[random.IntN(len(verbs))]+" a"))
		}
		return s
	})
}

func TestOnlyTheImportOfAnOverwriteReplacesTheCheckOfItsName(t *testing.T) {
	for program, expectedCount := range map[string]int{"PUT a": 1, "PUT b": 0, "DELETE a": 0} {
		w := newWorld(settings{hasUsedNames: true})
		w.runSetup("list .", "PUT a")
		w.runUntilIdle(parseProgram(program)...)
		require.NoError(t, w.violation)
		names := w.leaders[keytable.GetShard("a", shardCount)].engine.UsedNames.(*modelUsedNames)
		require.Equal(t, expectedCount, names.confirmCount, program)
	}
}
