package reads

import (
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

const editor, scanner Actor = 1, 2

// makeRead returns the read of revision 1, an import, of the file with index.
func makeRead(index int) *Read {
	return &Read{
		Name:     Name{Location: model.Location{Directory: 1, Name: strconv.Itoa(index)}, Directories: []string{"d"}},
		Newest:   &model.Stat{Inode: model.InodeID(100 + index), Revision: 1, ImportRevision: 1, ImportIndex: 7},
		Revision: 1, CompleteRevision: 1,
	}
}

// addImport returns the read of the import that follows read.
func addImport(read *Read) *Read {
	newest := *read.Newest
	newest.Revision, newest.ImportRevision, newest.ImportIndex = 2, 2, 9
	return &Read{Name: read.Name, Newest: &newest, Revision: 2, CompleteRevision: 2}
}

func getLastRead(table *Table, actor Actor, read *Read) protocol.LastRead {
	return table.GetLastRead(actor, &read.Name, read.Newest)
}

func TestReadBelongsToOneActorUntilItEnds(t *testing.T) {
	table, read := NewTable(DefaultCapacity), makeRead(0)
	table.RecordRead(editor, read)
	require.Equal(t, protocol.LastRead{
		Exists: true, ImportIndex: 7, PathImportIndex: new(uint64(7)), Inode: 100, Revision: 1,
		Known: protocol.FileRevision{Inode: 100, Revision: 1},
	}, getLastRead(table, editor, read))
	require.Zero(t, getLastRead(table, scanner, read))
	require.Zero(t, getLastRead(table, editor, makeRead(1)))
	require.True(t, table.HasReadBelow(editor, Path(0).Join("d")))
	require.False(t, table.HasReadBelow(editor, Path(0).Join("e")))
	table.RemoveActor(editor)
	require.Zero(t, getLastRead(table, editor, read))
	require.Zero(t, table.usedCount)
}

func TestLaterImportIsUnreadUntilItsRead(t *testing.T) {
	table, first := NewTable(DefaultCapacity), makeRead(0)
	second := addImport(first)
	require.False(t, table.WouldSupersede(editor, first))
	table.RecordRead(editor, first)
	require.EqualValues(t, 7, getLastRead(table, editor, second).ImportIndex)
	require.True(t, table.WouldSupersede(editor, second))
	table.RecordRead(editor, second)
	require.EqualValues(t, 9, getLastRead(table, editor, second).ImportIndex)
}

func TestReadOfBackupCountsForTheFormerNameOfItsRenamer(t *testing.T) {
	table, first := NewTable(DefaultCapacity), makeRead(0)
	second := addImport(first)
	backup := addImport(first)
	backup.Name.Location.Name, backup.Newest.ImportIndex = "0.bak", 0
	for _, actor := range []Actor{editor, scanner} {
		table.RecordRead(actor, first)
	}
	table.RecordRename(editor, &second.Name, second.Newest)
	require.True(t, table.WouldSupersede(editor, backup))
	for actor, expected := range map[Actor]uint64{editor: 9, scanner: 7} {
		table.RecordRead(actor, backup)
		last := table.GetLastRead(actor, &first.Name, nil)
		require.Equal(t, []uint64{expected, expected}, []uint64{last.ImportIndex, *last.PathImportIndex})
	}
}

func TestStaleReadFollowsAnImportWithAnotherInode(t *testing.T) {
	table, first := NewTable(DefaultCapacity), makeRead(0)
	table.RecordRead(editor, first)
	second := addImport(first)
	second.Newest.Inode = 500
	table.TransferStaleRead(editor, &second.Name, second.Newest)
	last := table.GetLastRead(editor, &makeRead(1).Name, second.Newest)
	require.Equal(t, protocol.LastRead{Exists: true, Inode: 500, Revision: 1}, last)
}

func TestSaveIsKnownUnlessItHasUnreadBytes(t *testing.T) {
	for name, testCase := range map[string]struct {
		hasRead  bool
		request  protocol.SaveRequest
		outcome  protocol.Outcome
		expected model.Revision
	}{
		"rewrite":             {false, protocol.SaveRequest{Base: 1}, protocol.OutcomeApplied, 2},
		"append to read":      {true, protocol.SaveRequest{Base: 1, Retained: 5}, protocol.OutcomeApplied, 2},
		"append to unread":    {false, protocol.SaveRequest{Base: 1, Retained: 5}, protocol.OutcomeApplied, 0},
		"merge":               {true, protocol.SaveRequest{Base: 1, Retained: 5}, protocol.OutcomeMerged, 1},
		"unpublished request": {false, protocol.SaveRequest{Base: 1, Provisional: true}, protocol.OutcomeApplied, 0},
	} {
		table, read := NewTable(DefaultCapacity), makeRead(0)
		if testCase.hasRead {
			table.RecordRead(editor, read)
		}
		reply := &protocol.FileReply{Outcome: testCase.outcome}
		reply.Snapshot.Stat = model.Stat{Inode: read.Newest.Inode, Revision: 2}
		table.RecordSave(editor, &testCase.request, reply)
		require.Equal(t, testCase.expected, getLastRead(table, editor, read).Known.Revision, name)
	}
}

func TestAppendsAreKnownOnlyAfterAReadOfTheEnd(t *testing.T) {
	table, read := NewTable(DefaultCapacity), makeRead(0)
	read.Newest = &model.Stat{Inode: 100, Revision: 5, AppendBase: 2}
	read.Revision, read.CompleteRevision = 5, GetUnappendedRevision(read.Newest)
	table.RecordRead(editor, read)
	require.EqualValues(t, 2, getLastRead(table, editor, read).Known.Revision)
	for actor, expected := range map[Actor]model.Revision{editor: 5, scanner: 0} {
		table.RecordEndRead(actor, protocol.FileRevision{Inode: 100, Revision: 5})
		require.Equal(t, expected, getLastRead(table, actor, read).Known.Revision)
	}
}

func TestFullTableForgetsTheOldestReadsOfItsLargestActor(t *testing.T) {
	const capacity, fileCount = 4096, 10000
	table := NewTable(capacity)
	table.RecordRead(editor, makeRead(0))
	for index := range fileCount {
		table.RecordRead(scanner, makeRead(index))
		require.LessOrEqual(t, table.usedCount, capacity)
	}
	require.True(t, getLastRead(table, editor, makeRead(0)).Exists)
	require.Zero(t, getLastRead(table, editor, makeRead(1)))
	require.Equal(t, protocol.LastRead{MayBeForgotten: true}, getLastRead(table, scanner, makeRead(0)))
	require.True(t, getLastRead(table, scanner, makeRead(fileCount-1)).Exists)
}

func TestNoReadIsDroppedWithoutNotice(t *testing.T) {
	const capacity, actorCount = 1024, 500
	table := NewTable(capacity)
	for actor := range Actor(actorCount) {
		table.RecordRead(actor, makeRead(0))
	}
	require.LessOrEqual(t, len(table.ListActors()), capacity/actorCost)
	for actor := range Actor(actorCount) {
		last := getLastRead(table, actor, makeRead(0))
		require.True(t, last.Exists || last.MayBeForgotten, "actor %d", actor)
	}
}

func TestDefaultCapacityBoundsTheMemory(t *testing.T) {
	getHeapBytes := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	startBytes, table := getHeapBytes(), NewTable(DefaultCapacity)
	for index := range DefaultCapacity / 3 {
		table.RecordRead(scanner, makeRead(index))
	}
	require.Less(t, getHeapBytes()-startBytes, int64(80<<20))
	require.True(t, getLastRead(table, scanner, makeRead(0)).MayBeForgotten)
}

func TestSuspectedReadProtectsLaterContentButEntitlesToNothing(t *testing.T) {
	table, read := NewTable(DefaultCapacity), makeRead(0)
	read.IsSuspected = true
	table.RecordRead(editor, read)
	expected := protocol.LastRead{MayBeForgotten: true, PathImportIndex: new(uint64(7))}
	require.Equal(t, expected, getLastRead(table, editor, read))
	require.True(t, getLastRead(table, editor, addImport(read)).Exists)
	table.RecordRead(editor, makeRead(0))
	require.True(t, getLastRead(table, editor, read).Exists)
}

func TestLaterSaveIsUnknownUntilACertainRead(t *testing.T) {
	table, later := NewTable(DefaultCapacity), makeRead(0)
	later.Newest.Revision, later.Revision, later.CompleteRevision = 2, 2, 2
	require.False(t, table.WouldSupersede(editor, later))
	table.RecordRead(editor, makeRead(0))
	require.True(t, table.WouldSupersede(editor, later))
}

func TestUnlinkIgnoresTheReadOfAnotherFileAtItsPath(t *testing.T) {
	table, successor := NewTable(DefaultCapacity), makeRead(0)
	table.RecordRead(editor, makeRead(0))
	successor.Name.Location.Directory, successor.Newest.Inode = 2, 500
	require.True(t, getLastRead(table, editor, successor).Exists)
	require.Zero(t, table.GetLastReadForUnlink(editor, &successor.Name, successor.Newest))
}

func TestImportThatTheSuccessorHasPreservedNeedsNoCopyOfTheBackup(t *testing.T) {
	table, first := NewTable(DefaultCapacity), makeRead(0)
	backup := addImport(first)
	backup.Name.Location.Name, backup.Newest.ImportIndex = "0.bak", 0
	table.RecordRead(editor, first)
	table.RecordBackup(editor, first.Name.Location, backup.Newest)
	require.EqualValues(t, 1, table.GetLastReadForUnlink(editor, &backup.Name, backup.Newest).Revision)
	table.RecordSuccessor(editor, first.Name.Location, new(getLastRead(table, editor, first)), 500)
	require.EqualValues(t, 2, table.GetLastReadForUnlink(editor, &backup.Name, backup.Newest).Revision)
}

func TestOpenProtectsLaterContentButIsNoRead(t *testing.T) {
	table, read := &Table{}, makeRead(0)
	require.True(t, table.RecordOpen(1, read))
	opened := getLastRead(table, 1, read)
	require.False(t, opened.Exists || opened.MayBeForgotten)
	require.Zero(t, opened.Known)

	table.RecordRead(1, read)
	require.True(t, table.RecordOpen(1, read))
	require.True(t, getLastRead(table, 1, read).Exists, "an open must not revoke a read")

	require.True(t, table.RecordOpen(2, read))
	later := addImport(makeRead(0))
	require.False(t, table.RecordOpen(2, later))
	require.True(t, getLastRead(table, 2, later).Exists, "a cache can have hidden a read of the earlier content")
}
