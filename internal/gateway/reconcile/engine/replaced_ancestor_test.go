package engine_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// The name d is a file. A lookup that precedes its creation can still have found a directory there.
func TestHistoryOfAPrefixIgnoresAFileThatHasTakenItsName(t *testing.T) {
	for _, foundKind := range []model.Kind{model.KindFile, model.KindDirectory} {
		w := newWorld(settings{hasPermissions: true})
		w.runSetup(parseProgram("list .; save d")...)
		e, hasReturned := w.newEngine(caller{world: w}), false
		e.LookupName = func(ctx context.Context, location model.Location) (model.Stat, error) {
			stat, err := w.lookupName(ctx, location)
			if location.Name == "d" {
				stat.Kind, stat.PermissionSource = foundKind, model.PermissionsOwn
			}
			return stat, err
		}
		w.startActor("history", false, func() {
			hasHistory, err := e.HasPermissionHistory(t.Context(), "d/")
			hasReturned = err == nil && !hasHistory
		})
		w.runUntilIdle()
		require.True(t, hasReturned, foundKind)
	}
}
