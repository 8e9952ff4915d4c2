package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
)

func TestLateEventAddsNoDeletedKeyToAComparedDirectory(t *testing.T) {
	w := newWorld(settings{trustsEvents: true})
	w.runSetup("list .")
	w.runObjectOperation("PUT", "a", "a")
	w.runObjectOperation("DELETE", "a", "a")
	compared := engine.NewComparedDirectories()
	compared.AddDirectory(model.RootDirectory, w.bucket.GetTime())
	w.leaders[model.RootDirectory.Home()].engine.ComparedDirectories = compared
	w.events = w.events[:1]
	w.runUntilIdle()
	require.Empty(t, w.readMount())
}
