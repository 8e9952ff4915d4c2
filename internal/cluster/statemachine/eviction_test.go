package statemachine_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	// The table between these two is not paged.
	firstPagedTable, lastPagedTable = 0x30, 0x32

	pinnedValue = "pinned"
)

type (
	row  = statemachine.Row
	rows = statemachine.PageContent
)

var (
	// writeRows deletes each row with an empty value. It reads none.
	writeRows = statemachine.NewCommand[rows, wire.Empty](9001, "test.write_rows")
	// The request of the other operations has a start and an end.
	scanInCommand = statemachine.NewCommand[row, rows](9002, "test.scan_in_command")
	scanInQuery   = statemachine.NewQuery[row, rows](9003, "test.scan_in_query")
	// sendRows runs writeRows on shard 1, with one message for each row.
	sendRows  = statemachine.NewCommand[rows, wire.Empty](9004, "test.send_rows")
	rowCopied = statemachine.NewMessage[row](9005, "test.row_copied")
)

func writeRow(txn kv.Txn, written *row) {
	if len(written.Value) == 0 {
		txn.Delete(written.Key)
	} else {
		txn.Set(written.Key, slices.Clone(written.Value))
	}
}

func scanRows(reader kv.Reader, start, end []byte, limit int) *rows {
	result := &rows{}
	reader.Scan(start, end, func(key, value []byte) bool {
		result.Rows = append(result.Rows, row{Key: slices.Clone(key), Value: value})
		return len(result.Rows) < limit
	})
	return result
}

const scanLimit = 25

func newPagedRegistry() *statemachine.Registry {
	registry := statemachine.NewRegistry()
	registry.AddPagedTable(firstPagedTable, func(_ *statemachine.Residents, _, value []byte) statemachine.PinReason {
		if string(value) == pinnedValue {
			return pinnedValue
		}
		return ""
	})
	registry.AddPagedTable(lastPagedTable, statemachine.PinNoRow)
	writeRows.Handle(registry, func(txn *statemachine.Txn, request *rows) (*wire.Empty, error) {
		for index := range request.Rows {
			writeRow(txn, &request.Rows[index])
		}
		return nil, nil
	})
	scanInCommand.Handle(registry, func(txn *statemachine.Txn, bounds *row) (*rows, error) {
		return scanRows(txn, bounds.Key, bounds.Value, scanLimit), nil
	})
	scanInQuery.Handle(registry, func(view *statemachine.View, bounds *row) (*rows, error) {
		return scanRows(view, bounds.Key, bounds.Value, scanLimit), nil
	})
	sendRows.Handle(registry, func(txn *statemachine.Txn, request *rows) (*wire.Empty, error) {
		for index := range request.Rows {
			rowCopied.Send(txn, 1, &request.Rows[index])
		}
		return nil, nil
	})
	rowCopied.Handle(registry, func(txn *statemachine.Txn, written *row) { writeRow(txn, written) })
	return registry
}

func isNeverUsed([]byte) bool { return false }

func makeRowKey(table byte, number int) []byte { return fmt.Appendf([]byte{table}, "%05d", number) }

// pagingFixture compares shard 1 with a plain store that has had the same writes.
type pagingFixture struct {
	*testing.T
	*statemachine.Simulator
	expected *kv.Memory
}

func newPagingFixture(t *testing.T) *pagingFixture {
	return &pagingFixture{t, statemachine.NewSimulator(newPagedRegistry(), 2), kv.NewMemory()}
}

func (f *pagingFixture) writeRows(written ...row) {
	_, err := writeRows.Call(context.Background(), f.Simulator, 1, &rows{Rows: written})
	require.NoError(f, err)
	for index := range written {
		writeRow(f.expected, &written[index])
	}
}

func (f *pagingFixture) writeSequence(rowCount int) {
	var written []row
	for number := range rowCount {
		written = append(written, row{Key: makeRowKey(firstPagedTable, number), Value: make([]byte, 200)})
	}
	f.writeRows(written...)
}

func (f *pagingFixture) evictAllRows(pageBytes int64) (rowCount int) {
	return f.EvictRows(1, f.UploadRows(1, pageBytes, isNeverUsed))
}

func (f *pagingFixture) measureState() *statemachine.StateSize {
	size := &statemachine.StateSize{}
	f.NewView(1).MeasureRows(statemachine.LeaderTime{}, nil, -1, size)
	return size
}

func (f *pagingFixture) requireEqualState(message string) {
	start := []byte{firstPagedTable}
	require.Equal(f, scanRows(f.expected, start, nil, 1<<30), scanRows(f.NewView(1), start, nil, 1<<30), message)
}

func TestEvictionChangesNoAnswer(t *testing.T) {
	for seed := range uint64(60) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newPagingFixture(t)
		message := fmt.Sprintf("seed %d", seed)
		pickKey := func() []byte { return makeRowKey(firstPagedTable+byte(random.IntN(3)), random.IntN(300)) }
		pickRows := func() (picked []row) {
			for range 1 + random.IntN(20) {
				value := []string{"", pinnedValue, "a", "b", fmt.Sprint(random.Int()), message}[random.IntN(6)]
				picked = append(picked, row{Key: pickKey(), Value: []byte(value)})
			}
			return picked
		}
		var uploads []*statemachine.EvictionBatch
		for range 300 {
			switch start, end := pickKey(), pickKey(); random.IntN(9) {
			case 0:
				f.writeRows(pickRows()...)
			case 1:
				sent := pickRows()
				_, _ = sendRows.Call(t.Context(), f.Simulator, 2, &rows{Rows: sent})
				f.deliverOutbox()
				for index := range sent {
					writeRow(f.expected, &sent[index])
				}
			case 2:
				actual, _ := scanInCommand.Call(t.Context(), f.Simulator, 1, &row{Key: start, Value: end})
				require.Equal(t, scanRows(f.expected, start, end, scanLimit), actual, message)
			case 3:
				actual, _ := scanInQuery.Call(t.Context(), f.Simulator, 1, &row{Key: start, Value: end})
				require.Equal(t, scanRows(f.expected, start, end, scanLimit), actual, message)
				f.Read(1, func(view *statemachine.View) { actual = &rows{Rows: []row{{Value: view.Get(start)}}} })
				require.Equal(t, f.expected.Get(start), actual.Rows[0].Value, message)
			case 4, 5:
				usedPercent := 20 * random.IntN(3)
				isUsed := func([]byte) bool { return random.IntN(100) < usedPercent }
				uploads = append(uploads, f.UploadRows(1, 60<<random.IntN(4), isUsed))
			case 6:
				f.Term += uint64(random.IntN(4) / 3)
			default:
				if len(uploads) > 0 { // It can be outdated, repeated, or of an earlier term.
					f.EvictRows(1, uploads[max(0, len(uploads)-1-random.IntN(4)/2*random.IntN(6))])
				}
			}
		}
		f.requireEqualState(message)
		require.Positive(t, f.FaultCount, message)
		f.requireNoLeakedObject(message)
	}
}

// deliverOutbox delivers all messages of shard 2 in one command, so that a fault can interrupt it.
func (f *pagingFixture) deliverOutbox() {
	position := &statemachine.ListOutboxes(f.States[2])[0]
	delivery, _ := statemachine.ReadOutbox.Call(f.Context(), f.Simulator, 2, position)
	position, err := statemachine.Deliver.Call(f.Context(), f.Simulator, 1, delivery)
	require.NoError(f, err)
	_, err = statemachine.TrimOutbox.Call(f.Context(), f.Simulator, 2, position)
	require.NoError(f, err)
}

func (f *pagingFixture) requireNoLeakedObject(message string) {
	f.Term++
	f.EvictRows(1, &statemachine.EvictionBatch{})
	pages := statemachine.ListPages(f.NewView(1), nil, 1<<30)
	require.Len(f, f.Pages, len(pages), message)
	for _, page := range pages {
		require.NoError(f, page.CheckContent(f.States[1], f.Pages[page.Object.ID]), message)
	}
	require.EqualValues(f, len(pages), statemachine.GetPageTotals(f.States[1]).PageCount, message)
}

func TestPageIndexIsItselfEvicted(t *testing.T) {
	f := newPagingFixture(t)
	f.writeSequence(20_000)
	fullBytes := f.measureState().TotalBytes
	require.Equal(t, 20_000, f.evictAllRows(8<<10))
	indexBytes := f.measureState().TotalBytes
	require.Less(t, indexBytes, fullBytes/40)
	require.Positive(t, f.evictAllRows(8<<10))
	require.Less(t, f.measureState().TotalBytes, indexBytes/20)
	f.requireEqualState("")
}

func TestWriteLoadsOnlyItsOwnRow(t *testing.T) {
	f := newPagingFixture(t)
	f.writeSequence(100)
	f.evictAllRows(32 << 10)

	f.writeRows(row{Key: append(makeRowKey(firstPagedTable, 7), 'x'), Value: []byte("new")})
	require.Zero(t, f.FaultCount, "a new key inside the range of a page needs no page")
	f.writeRows(row{Key: makeRowKey(firstPagedTable, 7), Value: []byte("changed")})
	require.EqualValues(t, 99, statemachine.GetPageTotals(f.States[1]).RowCount)
	isIndexRow := func(key []byte) bool { return key[0] < firstPagedTable }
	require.Equal(t, 2, f.EvictRows(1, f.UploadRows(1, 32<<10, isIndexRow)))
	require.EqualValues(t, 1, statemachine.GetPageTotals(f.States[1]).PageCount, "the rows join their page")
	f.requireEqualState("")
}

func TestOneAttemptFindsTheFaultsOfManyRows(t *testing.T) {
	f := newPagingFixture(t)
	f.writeSequence(2000)
	f.evictAllRows(4 << 10)
	var written []row
	for number := 0; number < 2000; number += 50 {
		written = append(written, row{Key: makeRowKey(firstPagedTable, number), Value: []byte("changed")})
	}
	f.writeRows(written...)
	require.Equal(t, 1, f.FaultCount)
}

func TestRowThatChangesDuringItsUploadStaysResident(t *testing.T) {
	for _, value := range []string{"changed", pinnedValue, ""} {
		f := newPagingFixture(t)
		f.writeSequence(3)
		upload := f.UploadRows(1, 32<<10, isNeverUsed)
		f.writeRows(row{Key: makeRowKey(firstPagedTable, 1), Value: []byte(value)})
		require.Zero(t, f.EvictRows(1, upload))
		require.Empty(t, f.Pages)
		f.requireEqualState(value)
	}
}

// During a rolling upgrade, two builds store different bytes for one record.
func TestReplicasWithDifferentEncodingsEvictAlike(t *testing.T) {
	for _, isWritten := range []bool{false, true} {
		leader := newPagingFixture(t)
		leader.writeSequence(3)
		upload := leader.UploadRows(1, 32<<10, isNeverUsed)
		follower := &pagingFixture{t, leader.Clone(), leader.expected}
		key := makeRowKey(firstPagedTable, 1)
		follower.States[1].Set(key, make([]byte, 201))
		expectedCount := 3
		if isWritten { // Only the follower's bytes change.
			leader.writeRows(row{Key: key, Value: make([]byte, 200)})
			follower.writeRows(row{Key: key, Value: make([]byte, 202)})
			expectedCount = 0
		}
		require.Equal(t, expectedCount, leader.EvictRows(1, upload))
		require.Equal(t, expectedCount, follower.EvictRows(1, upload))
		require.Equal(t, statemachine.GetPageTotals(leader.States[1]), statemachine.GetPageTotals(follower.States[1]))
	}
}

func TestLeaderSkipsARowThatChangedBeforeTheBarrier(t *testing.T) {
	f, now := newPagingFixture(t), statemachine.LeaderTime{}
	f.writeSequence(3)
	group := &f.NewView(1).SelectUnusedRows(now, nil, -1, 32<<10, isNeverUsed).Groups[0]
	require.True(t, f.NewView(1).IsStillEvictable(now, group))
	f.writeRows(row{Key: makeRowKey(firstPagedTable, 1), Value: []byte("changed")})
	require.False(t, f.NewView(1).IsStillEvictable(now, group))
}

func TestPinnedRowsAreReportedAndStayResident(t *testing.T) {
	f := newPagingFixture(t)
	key := makeRowKey(firstPagedTable, 1)
	f.writeSequence(3)
	f.writeRows(row{Key: key, Value: []byte(pinnedValue)})
	require.Equal(t, 2, f.evictAllRows(32<<10))
	require.NotNil(t, f.States[1].Get(key))
	require.EqualValues(t, len(key)+len(pinnedValue), f.measureState().PinnedBytes[pinnedValue])
}

func TestUsageForgetsAUseAfterTwoGenerationsUnlessItIsHeld(t *testing.T) {
	registry, state, usage := newPagedRegistry(), kv.NewMemory(), &statemachine.Usage{}
	key := makeRowKey(firstPagedTable, 1)
	state.Set(key, []byte("a"))
	usage.StartGeneration(1024)
	usage.StartGeneration(1024)
	require.False(t, usage.IsUsed(key))
	registry.NewView(state, 1, 1, nil, usage).Get(key)
	release := usage.HoldUses()
	for range 3 {
		usage.StartGeneration(1024)
		require.True(t, usage.IsUsed(key))
	}
	release()
	usage.StartGeneration(1024)
	require.False(t, usage.IsUsed(key))
}
