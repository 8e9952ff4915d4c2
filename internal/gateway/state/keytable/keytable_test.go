package keytable_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func TestRepeatedOrLateImportHasNoEffect(t *testing.T) {
	f := newFixture(t)
	importOlder := f.prepareTransition(makeImport(localDirectory, "v1"))
	importNewer := f.prepareTransition(makeImport(localDirectory, "v2"))
	require.True(t, importNewer())
	require.False(t, importNewer())
	require.False(t, importOlder())
	require.Len(t, f.imports, 1)
	require.Equal(t, makeVersion("v2"), f.getRecord().Base)
}

func TestRefusedImportKeepsTheBase(t *testing.T) {
	for _, directory := range []model.InodeID{localDirectory, remoteDirectory} {
		f := newFixture(t)
		require.True(t, f.applyTransition(makeImport(directory, "v1")))
		f.DeliverAll()
		f.refusesImports = true
		f.applyTransition(makeImport(directory, "v2"))
		f.DeliverAll()
		require.Equal(t, makeVersion("v1"),
			mustCall(f, keytable.GetRecord.Operation, &keytable.KeyQuery{Key: key}).Record.Base)
	}
}

func TestDeliveryBlocksTheKeyAndKeepsAnEarlyRelease(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.applyTransition(makeImport(remoteDirectory, "v1")))
	_, err := keytable.GetRecord.Call(t.Context(), f, keyShard, &keytable.KeyQuery{Key: key})
	require.Equal(t, status.Pending, status.GetCode(err))
	require.False(t, f.applyTransition(makeImport(remoteDirectory, "v2")))
	f.sendNotice(keytable.Notice{Key: key, Released: "v1"})
	f.DeliverAll()
	require.Equal(t, makeVersion("v1"), f.getRecord().Base)
	require.True(t, f.getRecord().IsUnreferenced())
	require.NotNil(t, f.getRecord().Mark)
}

func TestOnlyTheReleaseOfTheBaseSchedulesADelete(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.applyTransition(makeImport(localDirectory, "v2")))
	for expectedCount, released := range []model.VersionID{"v1", "v2"} {
		f.sendNotice(keytable.Notice{Key: key, Released: released})
		require.Len(t, keytable.ListMarkedKeys(f.States[keyShard], keytable.ClassOrdinary, "", 10), expectedCount)
		require.Equal(t, expectedCount == 1, keytable.InspectRecord(f.States[keyShard], key).IsUnreferenced())
	}
}

func TestIntentNeedsAMarkAndEndsOnlyWithItsOwnOutcome(t *testing.T) {
	f := newFixture(t)
	require.False(t, f.applyTransition(makeIntent(1)))
	require.False(t, f.applyTransition(makeOutcome(1, "v1")))
	f.beginExport(1)
	require.False(t, f.applyTransition(makeIntent(2)))
	require.False(t, f.applyTransition(makeImport(localDirectory, "other")))
	require.False(t, f.applyTransition(makeOutcome(2, "other")))
	require.True(t, f.applyTransition(makeOutcome(1, "v1")))
	require.Len(t, f.exports, 1)
	require.Equal(t, *makeVersion("v1").MakeRef(key), f.exports[0].Object)
	require.Zero(t, f.getStatistics().MarkCounts)
}

func TestChangeDuringAnExportKeepsTheKeyMarked(t *testing.T) {
	f := newFixture(t)
	f.beginExport(1)
	f.Time = 500
	f.sendNotice(keytable.Notice{Key: key})
	require.True(t, f.applyTransition(makeOutcome(1, "v1")))
	expected := &keytable.KeyList{Keys: []string{key}, MarkTimes: []int64{500}}
	require.Equal(t, expected, mustCall(f, keytable.ListMarks.Operation, &keytable.MarkQuery{Limit: 10}))
}

func TestOrdinaryMarkReplacesTheMarkOfAMove(t *testing.T) {
	f := newFixture(t)
	f.sendNotice(keytable.Notice{Key: key, Class: keytable.ClassMove})
	require.Equal(t, [2]uint64{keytable.ClassMove: 1}, f.getStatistics().MarkCounts)
	f.sendNotice(keytable.Notice{Key: key})
	f.sendNotice(keytable.Notice{Key: key, Class: keytable.ClassMove})
	require.Equal(t, [2]uint64{keytable.ClassOrdinary: 1}, f.getStatistics().MarkCounts)
}

func TestLateWriteIsMarkedForReplacementAndNeverImported(t *testing.T) {
	f := newFixture(t)
	f.beginExport(1)
	require.True(t, f.applyTransition(keytable.Transition{Outcome: &keytable.Outcome{Nonce: 1, IsAbandoned: true}}))
	require.True(t, f.applyTransition(makeIntent(2)))
	require.True(t, f.applyTransition(makeOutcome(2, "v2")))
	require.Equal(t, []keytable.AbandonedWrite{{Nonce: 1, Size: new(uint64)}}, f.getRecord().Abandoned)
	require.True(t,
		f.applyTransition(keytable.Transition{LateWrite: &keytable.LateWrite{Nonce: 1, Version: makeVersion("late")}}))
	record := f.getRecord()
	require.Equal(t, makeVersion("v2"), record.Base)
	require.Equal(t, makeVersion("late"), record.GetCurrent())
	require.NotNil(t, record.Mark)
	require.Empty(t, record.Abandoned)
	require.Empty(t, f.imports)
}

func TestImportRacesOnlyWithinTheWindowAfterASave(t *testing.T) {
	for elapsed, expected := range map[time.Duration]bool{time.Second - 1: true, time.Second: false} {
		f := newFixture(t)
		f.beginExport(1)
		require.True(t, f.applyTransition(makeOutcome(1, "v1")))
		f.Uptime += int64(elapsed)
		transition := makeImport(localDirectory, "v2")
		transition.Import.RaceWindow = time.Second
		require.True(t, f.applyTransition(transition))
		require.Equal(t, expected, f.imports[0].MayBeRacing, "after %v", elapsed)
		require.EqualValues(t, "v1", f.imports[0].Previous)
	}
}

func TestRecoveredVersionIsKnownAndDoesNotBecomeTheBase(t *testing.T) {
	f := newFixture(t)
	f.beginExport(1)
	require.True(t, f.applyTransition(makeOutcome(1, "v2")))
	require.False(t, f.getRecord().Knows("v1"))
	transition := makeImport(localDirectory, "v1")
	transition.Import.Mode = keytable.ImportShadowed
	require.True(t, f.applyTransition(transition))
	require.True(t, f.getRecord().Knows("v1"))
	require.Equal(t, makeVersion("v2"), f.getRecord().Base)
}

func TestOldObservationNeverRestoresADeletedKey(t *testing.T) {
	f := newFixture(t)
	importOld := f.prepareTransition(makeImport(localDirectory, "v1"))
	require.True(t, f.applyTransition(makeImport(localDirectory, "")))
	for generation := range 4 {
		require.Equal(t, generation < 3, f.getRecord().Sequence > 0, "the tombstone in generation %d", generation)
		require.False(t, importOld())
		f.Update(keyShard, func(txn *statemachine.Txn) {
			keys, err := keytable.ReadListedRange(txn, key, key, 0)
			require.Equal(t, generation >= 2, status.Is(err, status.Stale))
			require.False(t, err == nil &&
				keys.AdoptKey(txn, &keytable.Import{Key: key, Version: makeVersion("v1")}, func() bool { return true }))
		})
		f.advanceGeneration()
	}
}

func TestListBasesPagesThroughTheExistingKeysOfOneDirectory(t *testing.T) {
	f, batch := newFixture(t), &keytable.TransitionBatch{}
	for name, id := range map[string]model.VersionID{"a": "v1", "b": "", "b/nested": "v2", "c": "v3", "d": "v4"} {
		batch.Transitions = append(batch.Transitions, keytable.Transition{
			Key: "claims/" + name, Import: makeImport(localDirectory, id).Import,
		})
	}
	mustCall(f, keytable.Apply.Operation, batch)
	all := []keytable.KeyVersion{
		{Key: "claims/a", Version: "v1"}, {Key: "claims/c", Version: "v3"}, {Key: "claims/d", Version: "v4"},
	}
	for query, expected := range map[keytable.RangeQuery][]keytable.KeyVersion{
		{Limit: 10}: all,
		{Limit: 2}:  all[:2],
		{Limit: 10, After: "claims/a", Last: "claims/c"}: all[1:2],
	} {
		query.Prefix = "claims/"
		require.Equal(t, expected, mustCall(f, keytable.ListBases.Operation, &query).Bases, "%+v", query)
	}
}

func TestInvalidImportIsRejected(t *testing.T) {
	f := newFixture(t)
	for _, request := range []keytable.Import{
		{Directory: model.MakeInodeID(shardCount+1, keyShard, 1)},
		{Directory: localDirectory, Kind: model.KindDirectory},
	} {
		_, err := keytable.Apply.Call(t.Context(), f, keyShard, &keytable.TransitionBatch{
			Transitions: []keytable.Transition{{Key: key, Import: &request}},
		})
		require.Equal(t, status.InvalidArgument, status.GetCode(err))
	}
}
