package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeletedMarkerReturnsOnlyOnceTheFirstKeyStays(t *testing.T) {
	w := newWorld(settings{hasPermissions: true})
	w.runSetup(parseProgram("list .; hide d; save d/a; save d/b; save d/c")...)
	var firstKey string
	protectAfter := func(program ...operation) (hasMarker bool) {
		w.runUntilIdle(program...)
		var err error
		w.startActor("protect", false, func() {
			id, _, _ := w.Resolve(t.Context(), "d/")
			firstKey, err = w.newEngine(caller{world: w}).ProtectDirectory(t.Context(), id, firstKey)
		})
		w.runUntilIdle()
		require.NoError(t, err)
		_, hasMarker = w.readBucket()["d/"]
		return hasMarker
	}
	require.False(t, protectAfter("DELETE d/"))
	require.False(t, protectAfter("DELETE d/a"))
	require.True(t, protectAfter())
}
