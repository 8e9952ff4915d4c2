package rpc

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestCallTableEqualsAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table callTable[uint32]
		expected := map[uint32]*uint32{}
		for _, id := range rapid.SliceOf(rapid.Uint32Range(0, 6)).Draw(t, "ids") {
			require.True(t, expected[id] == table.findCall(id))
			if expected[id] == nil {
				require.Nil(t, table.removeCall(id))
				expected[id] = new(id)
				table.addCall(id, expected[id])
			} else {
				require.Same(t, expected[id], table.removeCall(id))
				delete(expected, id)
			}
			require.Equal(t, expected, maps.Collect(table.iterateCalls()))
			require.Equal(t, len(expected), table.callCount)
		}
	})
}
