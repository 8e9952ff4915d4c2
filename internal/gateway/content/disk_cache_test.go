package content

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/testing/buckettest"
)

type fakeUsageFS struct {
	vfs.FS
	freeBytes uint64
}

func (f *fakeUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: f.freeBytes}, nil
}

func newTestDiskCache(t *testing.T, entryCount int64) *DiskCache {
	cache := NewDiskCache(&fakeUsageFS{freeBytes: 1 << 40}, t.TempDir(), entryCount*minDiskEntryBytes)
	cache.readTimeout = time.Minute
	cache.updateCapacity()
	t.Cleanup(cache.store.closeFiles)
	return cache
}

func startWriter(t *testing.T, cache *DiskCache) {
	var group sync.WaitGroup
	group.Go(func() { cache.Run(t.Context()) })
	t.Cleanup(group.Wait)
}

func makeRangeKey(index int) objectRange {
	return objectRange{
		object: model.ObjectRef{Key: "doc", Version: model.VersionID(fmt.Sprint(index))}, length: minDiskEntryBytes,
	}
}

func makeRangeData(index int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%8d", index), minDiskEntryBytes/8)
}

func writeRanges(cache *DiskCache, start, end int) {
	for index := start; index < end; index++ {
		cache.writeRange(diskWrite{key: makeRangeKey(index), data: makeRangeData(index)})
	}
}

func countHits(t *testing.T, cache *DiskCache, end int) (hitCount int) {
	for index := range end {
		if data := cache.readRange(makeRangeKey(index)); data != nil {
			assert.True(t, bytes.Equal(makeRangeData(index), data), "range %d has wrong bytes", index)
			hitCount++
		}
	}
	return hitCount
}

func statSlotFile(t *testing.T, cache *DiskCache) (stat unix.Stat_t) {
	require.Len(t, cache.store.files, 1)
	require.NoError(t, unix.Fstat(int(cache.store.files[minDiskEntryBytes].Fd()), &stat))
	return stat
}

func TestDiskCacheSurvivesScanWithinItsSize(t *testing.T) {
	cache := newTestDiskCache(t, 200)
	writeRanges(cache, 0, 99)
	require.Equal(t, 99, countHits(t, cache, 100))
	cache.writeRange(diskWrite{key: makeRangeKey(99), data: makeRangeData(99), isReused: true})
	writeRanges(cache, 100, 3000)
	require.Equal(t, 100, countHits(t, cache, 100))
	stat := statSlotFile(t, cache)
	require.LessOrEqual(t, stat.Size, int64(201*minDiskEntryBytes))
	require.Zero(t, stat.Nlink)
	require.Zero(t, stat.Mode&0o077)
}

func TestDamagedDiskCacheEntryIsMiss(t *testing.T) {
	overwriteWith := func(data []byte) func(*os.File) error {
		return func(file *os.File) error {
			_, err := file.WriteAt(data, int64(minDiskEntryBytes-len(data)))
			return err
		}
	}
	for name, damageFile := range map[string]func(*os.File) error{
		"last byte":     overwriteWith([]byte{0xff}),
		"another entry": overwriteWith(makeRangeData(1)),
		"truncation":    func(file *os.File) error { return file.Truncate(100) },
	} {
		cache := newTestDiskCache(t, 10)
		writeRanges(cache, 0, 1)
		require.NoError(t, damageFile(cache.store.files[minDiskEntryBytes].File))
		require.Zero(t, countHits(t, cache, 1), name)
		writeRanges(cache, 0, 1)
		require.Equal(t, 1, countHits(t, cache, 1), name)
	}
}

func TestDiskCacheReleasesSpaceWhileFreeSpaceIsLow(t *testing.T) {
	cache := newTestDiskCache(t, 100)
	writeRanges(cache, 0, 50)
	cache.fs = &fakeUsageFS{freeBytes: maxDiskReserveBytes / 2}
	cache.updateCapacity()
	writeRanges(cache, 0, 50)
	require.Less(t, statSlotFile(t, cache).Blocks*512, int64(minDiskEntryBytes))

	cache.fs = &fakeUsageFS{freeBytes: 2 * maxDiskReserveBytes}
	cache.updateCapacity()
	writeRanges(cache, 0, 50)
	require.Equal(t, 50, countHits(t, cache, 50))
}

func TestReusedSlotNeverReturnsAnotherRange(t *testing.T) {
	cache := newTestDiskCache(t, 4)
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for ctx.Err() == nil {
				countHits(t, cache, 20)
			}
		})
	}
	for range 50 {
		writeRanges(cache, 0, 20)
	}
	cancel()
	readers.Wait()
}

func TestDiskCacheBoundsItsQueueAndWriteRate(t *testing.T) {
	const queueLength = diskQueueBytes / minDiskEntryBytes
	cache := newTestDiskCache(t, 4*queueLength)
	for index := range 2 * queueLength {
		cache.enqueueWrite(diskWrite{key: makeRangeKey(index), data: makeRangeData(index)})
	}
	start := time.Now()
	startWriter(t, cache)
	require.Eventually(t, func() bool {
		return cache.index.hasKey(makeRangeKey(queueLength - 1))
	}, time.Minute, 10*time.Millisecond)
	require.GreaterOrEqual(t, time.Since(start), time.Second*(diskQueueBytes-chunkref.MaxSize)/diskWriteBytesPerSecond)
	require.Equal(t, queueLength, countHits(t, cache, 2*queueLength))
}

func TestExtentEvictedFromMemoryIsReadFromDisk(t *testing.T) {
	cache := newTestDiskCache(t, 100)
	startWriter(t, cache)
	service := NewService(buckettest.Open(t), nil, 1, cache)
	expected, snapshot := importObject(t, service, "doc", 100_001, nil)
	extent := &snapshot.Extents[0]
	require.False(t, service.NeedsDiskCache(extent))
	for range 2 {
		actual, err := service.ReadExtent(t.Context(), extent)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Eventually(t, func() bool { return service.NeedsDiskCache(extent) }, time.Minute, time.Millisecond)
		service.bucket = nil // A second GET would panic.
	}
}

func TestOnlyRangesThatHostsCanReadAgainMoveToTheDisk(t *testing.T) {
	const busyQueueLength = 100
	for _, test := range []struct {
		name                   string
		length, queueLength    int
		readCount              uint64
		isReplaced, isExpected bool
	}{
		{name: "read", length: 100, readCount: 1, queueLength: busyQueueLength, isExpected: true},
		{name: "replaced", length: 100, readCount: 5, isReplaced: true},
		{name: "small export", length: 100},
		{name: "large export", length: minDiskEntryBytes, isExpected: true},
		{name: "large export to a busy disk", length: minDiskEntryBytes, queueLength: busyQueueLength},
	} {
		cache, evicted := newTestDiskCache(t, 10), &cachedRange{data: make([]byte, test.length)}
		for index := range test.queueLength {
			cache.enqueueWrite(diskWrite{key: makeRangeKey(index), data: []byte{1}})
		}
		evicted.readCount.Store(test.readCount)
		evicted.isReplaced.Store(test.isReplaced)
		evicted.moveToDisk(makeRangeKey(-1), cache)
		require.Equal(t, test.isExpected, len(cache.queue) > test.queueLength, test.name)
	}
}
