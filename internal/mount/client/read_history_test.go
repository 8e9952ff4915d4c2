package client

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

func TestFullReadHistoryForgetsNoName(t *testing.T) {
	var history readHistory
	reader := process.Thread(os.Getpid())
	const lastIndex = maxExactKeyCount / 3
	makeLocation := func(index int) model.Location { return model.Location{Name: strconv.Itoa(index)} }
	for index := range lastIndex + 1 {
		history.recordRead(reader, &namedStat{makeLocation(index), model.Stat{Inode: model.InodeID(index), ImportIndex: 7}}, []uint64{uint64(index)}, 1)
	}
	require.Equal(t, protocol.LastRead{Exists: true, PathImportIndex: new(uint64(0))}, history.getLastRead(reader, makeLocation(0), 0, nil))
	require.Equal(t, protocol.LastRead{Exists: true, ImportIndex: 7, PathImportIndex: new(uint64(7))}, history.getLastRead(reader, makeLocation(lastIndex), lastIndex, nil))
	require.Zero(t, history.getLastRead(reader+1, makeLocation(0), 0, nil))
}
