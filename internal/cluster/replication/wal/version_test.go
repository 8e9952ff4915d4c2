package wal

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/version"
)

func writeLogOfVersion(t *testing.T, clusterVersion uint32) vfs.FS {
	fs := vfs.NewMem()
	log, _, err := openLog(fs, "/")
	require.NoError(t, err)
	log.Append(nil, []byte("record"))
	batch := log.Seal()
	data := batch.encode()
	require.EqualValues(t, version.GetActive(), binary.LittleEndian.Uint32(data[4:]))
	binary.LittleEndian.PutUint32(data[4:], clusterVersion)
	binary.LittleEndian.PutUint32(data, crc32.Checksum(batch.buffer[4:], castagnoli))
	require.NoError(t, batch.files.write(batch.segment, batch.offset, data))
	require.NoError(t, log.Close())
	return fs
}

func TestLogOfAnEarlierClusterVersionOpens(t *testing.T) {
	_, records, err := openLog(writeLogOfVersion(t, 1), "/")
	require.NoError(t, err)
	require.Len(t, records, 1)
}

func TestLogOfALaterClusterVersionIsRefusedButNotCorrupted(t *testing.T) {
	_, _, err := openLog(writeLogOfVersion(t, version.Cluster+1), "/")
	require.ErrorContains(t, err, "written by cluster version")
	require.NotErrorIs(t, err, ErrCorrupted)
}
