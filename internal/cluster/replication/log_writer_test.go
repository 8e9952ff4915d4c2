package replication

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/replication/wal"
)

func TestCallbackOfABatchWaitsForItsSyncAndNoOther(t *testing.T) {
	fs := vfs.NewMem()
	require.NoError(t, fs.MkdirAll("log", 0o700))
	log, err := wal.Open(fs, "log", 1<<20, func([]byte, wal.Location) {})
	require.NoError(t, err)
	defer log.Close()
	rt := &Runtime{storage: &storage{log: log}, writer: newLogWriter()}
	var calls []string
	addCallback := func(name string, sequence uint64) {
		rt.runWhenBatchIsDurable(sequence, func() { calls = append(calls, name) })
	}
	appendRecord := func() (sequence uint64) {
		log.Append([]byte("record"), nil)
		return log.GetOpenSequence()
	}
	finishBatch := func() {
		batch := <-rt.writer.batches
		require.NoError(t, batch.Write())
		rt.finishWrite(batch)
	}

	first := appendRecord()
	addCallback("open", first)
	rt.flushLog()
	second := appendRecord()
	addCallback("writing", first)
	addCallback("next", second)
	require.Empty(t, calls)
	finishBatch()
	require.Equal(t, []string{"open", "writing"}, calls)
	rt.flushLog()
	addCallback("durable", first)
	require.Equal(t, []string{"open", "writing", "durable"}, calls)
	finishBatch()
	require.Equal(t, []string{"open", "writing", "durable", "next"}, calls)
}
