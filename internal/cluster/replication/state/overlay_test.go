package state

import (
	"sync"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
)

func TestConcurrentFirstScansOfTablesSeeEveryWrite(t *testing.T) {
	const tableCount, rowCount = 16, 200
	writes := newOverlay(0)
	for index := range tableCount * rowCount {
		key := []byte{byte(index % tableCount), byte(index / tableCount)}
		writes.set(uint32(xxhash.Sum64(key)), pendingWrite{key: key, value: []byte{1}, below: presenceUnknown})
	}
	var scans sync.WaitGroup
	for table := range byte(tableCount) {
		scans.Go(func() {
			var visitCount byte
			writes.scanRange([]byte{table}, []byte{table + 1}, func(key, _ []byte) bool {
				visitCount++
				return assert.Equal(t, []byte{table, visitCount - 1}, key)
			}, func(visitor) bool { return true })
			assert.EqualValues(t, rowCount, visitCount)
		})
	}
	scans.Wait()
}

func TestScansDoNotVisitKeysThatWereCreatedAndDeleted(t *testing.T) {
	writes, key := newOverlay(0), []byte{1, 2}
	for _, value := range [][]byte{{1}, nil, {2}, {3}, nil} {
		writes.set(uint32(xxhash.Sum64(key)), pendingWrite{key: key, value: value, below: presenceAbsent})
		assert.Equal(t, len(value), writes.getTree([]byte{1}, []byte{2}).Len(), "value %v", value)
	}
}
