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

func makeReadLocation(index int) model.Location { return model.Location{Name: strconv.Itoa(index)} }

// readFiles records a read of each index up to lastIndex, whose ImportIndex is 7.
func readFiles(history *readHistory, lastIndex int) process.Thread {
	reader := process.Thread(os.Getpid())
	for index := range lastIndex + 1 {
		history.recordRead(reader, &namedStat{makeReadLocation(index), model.Stat{Inode: model.InodeID(index), ImportIndex: 7}}, []uint64{uint64(index)}, 1)
	}
	return reader
}

func TestUnlinkAfterTheReadOfALargeTreeReportsTheRead(t *testing.T) {
	var c Client
	reader := readFiles(&c.reads, maxExactKeyCount)
	c.reads.recordRead(reader, &namedStat{makeReadLocation(1), model.Stat{Inode: 1, ImportIndex: 8}}, []uint64{1}, 1)
	require.Equal(t, protocol.LastRead{Exists: true, ImportIndex: 7}, c.getCertainLastRead(reader, makeReadLocation(0)))
	require.Equal(t, protocol.LastRead{Exists: true, ImportIndex: 8}, c.getCertainLastRead(reader, makeReadLocation(1)))
	require.Zero(t, c.getCertainLastRead(reader, makeReadLocation(-1)))
}

func TestFullReadHistoryForgetsNoName(t *testing.T) {
	var history readHistory
	const lastIndex = (maxReadRunCount + 1) * maxExactKeyCount / 3
	reader := readFiles(&history, lastIndex)
	require.Equal(t, protocol.LastRead{Exists: true, PathImportIndex: new(uint64(0))}, history.getLastRead(reader, makeReadLocation(0), 0, nil))
	require.Equal(t, protocol.LastRead{Exists: true, ImportIndex: 7, PathImportIndex: new(uint64(7))}, history.getLastRead(reader, makeReadLocation(lastIndex), lastIndex, nil))
	require.Zero(t, history.getLastRead(reader+1, makeReadLocation(0), 0, nil))
}

func TestKnownBugUnlinkAfterAMillionReadsForgetsTheFirst(t *testing.T) {
	var c Client
	reader := readFiles(&c.reads, (maxReadRunCount+1)*maxExactKeyCount/3)
	require.Zero(t, c.getCertainLastRead(reader, makeReadLocation(0)), "known bug desktop/03 did not show")
}
