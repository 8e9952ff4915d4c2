package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

func TestScatteredWritesDoNotEnlargeWhatStatDecodes(t *testing.T) {
	const writeCount, stride = 100_000, 4096
	txn := statemachine.NewRegistry().NewTxn(kv.NewMemory(), statemachine.LogPosition{Shard: 1, ShardCount: 1})
	location := model.Location{Directory: model.RootDirectory, Name: "sparse"}
	entry, writes := NewEntry(txn, location, model.KindFile, 0, model.Attributes{}), make(model.Extents, writeCount)
	for index := range writes {
		writes[index] = model.Extent{Offset: uint64(index) * stride, Length: 1, Data: []byte{1}}
	}
	size := writes[writeCount-1].End()
	addRevision(txn, entry, 0, writes, size)
	PutEntry(txn, entry)
	PutEntry(txn, getEntryRecord(txn, location)) // as after a scan

	require.Less(t, len(txn.Get(MakeEntryKey(location))), 1024)
	for isStat, expectedCount := range map[bool]int{true: 0, false: writeCount} {
		result, err := lookupName(txn.View(), &FileQuery{File: entry.GetRef(), IsStat: isStat})
		require.NoError(t, err)
		require.Equal(t, size, result.Reply.Snapshot.Stat.Size)
		require.Equal(t, !isStat, result.Reply.HasExtents)
		require.Len(t, result.Reply.Snapshot.Extents, expectedCount)
	}

	object := &model.ObjectRef{Key: "sparse", Version: "1", Size: size}
	entry = LoadEntry(txn, location)
	entry.ReferToExport(txn, 1, object)
	PutEntry(txn, entry)
	require.Equal(t, model.Extents{
		{Length: size, Revision: 1, Data: []byte{}, Object: object},
	}, LoadEntry(txn, location).Extents)
	require.Nil(t, txn.Get(makeLocationKey(tableExtents, location)))
}
