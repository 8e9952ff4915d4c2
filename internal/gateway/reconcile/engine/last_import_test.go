package engine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

func TestLastImportsOfRemovedKeysNeverExpire(t *testing.T) {
	const lastImportTable, keyCount, tombstoneGenerationCount, generationsPerDay = 0x46, 300, 3, 24 * 6
	w, shard := newWorld(settings{}), keytable.GetShard("a", shardCount)
	countRowsAfter := func(generationCount int) (rowCount int) {
		for range generationCount {
			request := keytable.Reclamation{
				Generation: mustCall(w, keytable.GetStatistics.Operation, shard, &wire.Empty{}).Generation + 1,
			}
			for isDone := false; !isDone; isDone = request.After == "" {
				request.After = mustCall(w, keytable.Reclaim.Operation, shard, &request).After
			}
		}
		kv.ScanPrefix(w.simulator.States[shard], []byte{lastImportTable}, func(_, _ []byte) bool { rowCount++; return true })
		return rowCount
	}
	w.runSetup(parseProgram("list .")...)
	for index := range keyCount {
		w.runSetup(parseProgram(fmt.Sprintf("PUT k%d; remove k%d", index, index))...)
	}
	require.Equal(t, keyCount, countRowsAfter(tombstoneGenerationCount))
	w.runSetup(parseProgram("PUT k0; remove k0")...)
	require.Equal(t, keyCount, countRowsAfter(60*generationsPerDay))
	_, err := keytable.FindExpiringRows.Call(t.Context(), w.simulator, shard, &wire.Empty{})
	require.Equal(t, status.NotFound, status.GetCode(err))
}
