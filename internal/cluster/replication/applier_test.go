package replication

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFollowerWaitsOneTickForAWriteSet(t *testing.T) {
	a := newApplier(&replica{})
	for index := range uint64(3) {
		a.enqueue(applyTask{index: index + 1})
	}
	a.replica.dispatchedIndex = 3
	batch := make([]byte, 2*writeSetHeaderBytes)
	binary.LittleEndian.PutUint64(batch, 1)
	binary.LittleEndian.PutUint64(batch[writeSetHeaderBytes:], 2)
	a.writeSets.addBatch(batch)

	a.tick()
	require.Equal(t, []applyTask{{index: 1}, {index: 2}}, a.tasks)
	a.tick()
	require.Equal(t, []applyTask{{index: 1}, {index: 2}, {index: 3}}, a.tasks)
}
