package wal

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const testSegmentBytes = 4 * blockBytes

type storedRecord struct {
	data     []byte
	location Location
}

func openLog(fs vfs.FS, directory string) (log *Log, records []storedRecord, err error) {
	log, err = Open(fs, directory, testSegmentBytes, func(data []byte, location Location) {
		records = append(records, storedRecord{bytes.Clone(data), location})
	})
	return log, records, err
}

func commitBatch(t require.TestingT, log *Log) {
	batch := log.Seal()
	require.NoError(t, batch.Write())
	log.Release(batch)
	for isRemoved := true; isRemoved; {
		var err error
		isRemoved, err = batch.RemoveSegment()
		require.NoError(t, err)
	}
}

func TestRecoveryReturnsExactlyTheWrittenBatches(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs := vfs.NewCrashableMem()
		log, _, err := openLog(fs, "/")
		require.NoError(t, err)
		var durable, open []storedRecord
		durableRegisters, registers := map[uint64][]byte{}, map[uint64][]byte{}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				data := bytes.Repeat([]byte{rapid.Byte().Draw(t, "fill")}, rapid.IntRange(1, 5*blockBytes).Draw(t, "size"))
				open = append(open, storedRecord{data, log.Append(data[:1], data[1:])})
			},
			"set register": func(t *rapid.T) {
				key := rapid.Uint64Max(3).Draw(t, "key")
				registers[key] = rapid.SliceOfN(rapid.Byte(), 1, 8).Draw(t, "value")
				log.SetRegister(key, registers[key])
			},
			"drop": func(t *rapid.T) { log.DropBefore(rapid.Uint32Range(log.GetSegmentRange()).Draw(t, "segment")) },
			"commit": func(t *rapid.T) {
				first, _ := log.GetSegmentRange()
				commitBatch(t, log)
				durable = slices.DeleteFunc(append(durable, open...), func(record storedRecord) bool {
					return record.location.Segment < first
				})
				open, durableRegisters = nil, maps.Clone(registers)
				reader := log.NewReader()
				defer reader.Close()
				for _, record := range durable {
					data, err := reader.Read(record.location)
					require.NoError(t, err)
					require.Equal(t, record.data, data)
				}
			},
			"crash": func(t *rapid.T) {
				fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 2))})
				var recovered []storedRecord
				log, recovered, err = openLog(fs, "/")
				require.NoError(t, err)
				require.Equal(t, append([]storedRecord(nil), durable...), recovered)
				require.Equal(t, durableRegisters, log.registers)
				open, registers = nil, maps.Clone(durableRegisters)
			},
		})
	})
}

// writeSampleLog writes 11 batches of one block to real files: 4, 4 and 3 in segments 1 to 3.
func writeSampleLog(t *testing.T) *segmentFiles {
	log, _, err := openLog(vfs.Default, t.TempDir())
	require.NoError(t, err)
	for index := range 11 {
		log.Append([]byte{byte(index)}, nil)
		commitBatch(t, log)
	}
	require.NoError(t, log.Close())
	return log.files
}

func corruptBatch(t *testing.T, files *segmentFiles, segment uint32, batchIndex int64) {
	file, err := files.fs.OpenReadWrite(files.getPath(segment, segmentSuffix), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{0xff}, batchIndex*blockBytes+batchHeaderBytes+recordHeaderBytes)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestTornLastBatchIsDiscarded(t *testing.T) {
	files := writeSampleLog(t)
	corruptBatch(t, files, 3, 2)
	for range 2 {
		log, records, err := openLog(files.fs, files.directory)
		require.NoError(t, err)
		require.Len(t, records, 10)
		commitBatch(t, log)
		require.NoError(t, log.Close())
	}
}

func TestDamageBeforeTheLastBatchIsCorruption(t *testing.T) {
	for index := range 10 {
		files := writeSampleLog(t)
		corruptBatch(t, files, uint32(1+index/4), int64(index%4))
		_, _, err := openLog(files.fs, files.directory)
		require.ErrorIs(t, err, ErrCorrupted, "batch %d", index)
	}
	files := writeSampleLog(t)
	require.NoError(t, files.fs.Remove(files.getPath(2, segmentSuffix)))
	_, _, err := openLog(files.fs, files.directory)
	require.ErrorIs(t, err, ErrCorrupted)
}

func TestSegmentThatIsAlsoListedAsFreeIsReusedOnce(t *testing.T) {
	files := writeSampleLog(t)
	require.NoError(t, vfs.Copy(files.fs, files.getPath(1, segmentSuffix), files.getPath(1, freeSuffix)))
	require.NoError(t, vfs.Copy(files.fs, files.getPath(2, segmentSuffix), files.getPath(2, freeSuffix)))
	log, _, err := openLog(files.fs, files.directory)
	require.NoError(t, err)
	defer log.Close()
	log.DropBefore(3)
	for range 20 {
		commitBatch(t, log)
	}
}

func TestReadDetectsCorruptionAfterRecovery(t *testing.T) {
	files := writeSampleLog(t)
	log, records, err := openLog(files.fs, files.directory)
	require.NoError(t, err)
	defer log.Close()
	corruptBatch(t, files, 1, 0)
	reader := log.NewReader()
	defer reader.Close()
	_, err = reader.Read(records[0].location)
	require.ErrorIs(t, err, ErrCorrupted)
}
