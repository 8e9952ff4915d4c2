package statemachine

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// Eviction changes where a row is stored, and never what a command or a query observes. A row of a paged table is
// either resident, or in exactly one page of an object store.
//
// An access to a page is a fault. The operation continues as if the rows were absent, so that one attempt finds all
// its faults, and its outcome is then discarded. A query runs again with the contents of the pages. A command must not
// depend on the memory of one replica, so it runs again after LoadRows. See journal/decisions/eviction.md.
//
// Each replica must fault alike. So the keys of paged tables that a command reads and writes are part of its effect,
// which only a new Txn.ClusterVersion may change. No decision here depends on the bytes of a resident row.

const (
	tablePage             = 0x07 // Page.Last: Page. This table is itself paged.
	tableIndexPage        = 0x08 // Page.Last: Page with rows of tablePage
	tableUnreferencedPage = 0x09 // PageObject.ID: UnreferencedPage
	tablePageTotals       = 0x0a // PageTotals

	fingerprintBytes = 2
	// maxFaultCount bounds the pages that one attempt requests, and so the size of a LoadBatch.
	maxFaultCount = 64
	// maxScanFaultCount is the number of consecutive pages that a scan requests at once.
	maxScanFaultCount = 4
)

var pageTotalsKey = []byte{tablePageTotals}

// Fault is a page that an operation needs.
type Fault struct {
	Page *Page
	// RowIndexes selects rows of its content. It is nil for all of them.
	RowIndexes []int
}

// FaultError is the result of a command that had no effect, because it needs evicted rows.
type FaultError struct{ Faults []Fault }

func (*FaultError) Error() string { return errFault.Error() }

// Unwrap returns status.Unavailable, for a caller that cannot fetch pages.
func (*FaultError) Unwrap() error { return errFault }

var errFault = status.Errorf(status.Unavailable, "the operation needs rows that are evicted to the bucket")

// PageSource has the contents that are in memory.
type PageSource interface {
	// GetContent returns nil for any other. It does not block.
	GetContent(*PageObject) *PageContent
}

// pagedReader is the kv.Reader of the resident and the evicted rows of a shard, for one operation.
type pagedReader struct {
	resident kv.Reader
	registry *Registry
	// source is nil in a command, and usage on a follower.
	source                 PageSource
	usage                  *Usage
	faults                 []Fault
	hasPages, isPagedKnown bool
}

func (r *pagedReader) canFault() bool {
	if !r.isPagedKnown {
		r.hasPages, r.isPagedKnown = r.resident.Get(pageTotalsKey) != nil, true
	}
	return r.hasPages
}

func (r *pagedReader) Get(key []byte) []byte {
	value := r.resident.Get(key)
	switch {
	case !r.registry.isPaged(key[0]):
	case value != nil:
		r.usage.markKey(key)
	case r.canFault():
		return r.getEvicted(key)
	}
	return value
}

// getEvicted needs no page for a key that has none, unless its fingerprint collides with that of another key.
func (r *pagedReader) getEvicted(key []byte) []byte {
	page := r.findPage(key, key[0])
	if page == nil || bytes.Compare(key, page.First) < 0 {
		return nil
	}
	fingerprint := computeFingerprint(key)
	for index := range page.countRows() {
		if page.getFingerprint(index) != fingerprint {
			continue
		}
		content := r.getContent(page, []int{index})
		if content != nil && index < len(content.Rows) && bytes.Equal(content.Rows[index].Key, key) {
			return content.Rows[index].Value
		}
	}
	return nil
}

// getContent returns nil after it has recorded a fault on rowIndexes.
func (r *pagedReader) getContent(page *Page, rowIndexes []int) *PageContent {
	if r.source != nil {
		content := r.source.GetContent(&page.Object)
		if content != nil {
			return content
		}
	}
	index := slices.IndexFunc(r.faults, func(fault Fault) bool { return fault.Page.Object.ID == page.Object.ID })
	switch {
	case index < 0 && len(r.faults) < maxFaultCount:
		r.faults = append(r.faults, Fault{Page: page, RowIndexes: rowIndexes})
	case index < 0:
	case rowIndexes == nil:
		r.faults[index].RowIndexes = nil
	case r.faults[index].RowIndexes != nil:
		r.faults[index].RowIndexes = append(r.faults[index].RowIndexes, rowIndexes...)
	}
	return nil
}

// findPage returns the first page that ends at or after key, in the tables up to lastTable, or nil.
func (r *pagedReader) findPage(key []byte, lastTable byte) (page *Page) {
	start := makeIndexKey(key)
	r.scanRows(start, []byte{start[0], lastTable + 1}, scanOptions{faultLimit: 1}, func(indexKey, value []byte) bool {
		r.usage.markKey(indexKey)
		page = kv.DecodeRecord[Page](value)
		return false
	})
	return page
}

// Scan does not count as a use of the rows, since background work scans all of them.
func (r *pagedReader) Scan(start, end []byte, visit func(key, value []byte) bool) {
	r.scanRows(start, end, scanOptions{faultLimit: maxScanFaultCount}, visit)
}

type scanOptions struct {
	faultLimit int
	// minPageTime excludes the pages with an earlier Time.
	minPageTime int64
}

func (r *pagedReader) scanRows(start, end []byte, options scanOptions, visit func(key, value []byte) bool) {
	lastTable, isPaged := r.registry.findLastPagedTable(start, end)
	if !isPaged || !r.canFault() {
		r.resident.Scan(start, end, visit)
		return
	}
	continues, faultCount := true, 0
	visitResident := func(key, value []byte) bool {
		continues = faultCount == 0 && visit(key, value)
		return continues
	}
	// The rows before start have been visited, and the pages before cursor have been examined.
	for cursor := start; continues && faultCount < options.faultLimit; {
		page := r.findPage(cursor, lastTable)
		if page == nil || end != nil && bytes.Compare(page.First, end) >= 0 {
			r.resident.Scan(start, end, visitResident)
			return
		}
		cursor = append(slices.Clip(page.Last), 0)
		if page.Time < options.minPageTime {
			continue
		}
		if faultCount == 0 && bytes.Compare(start, page.First) < 0 {
			r.resident.Scan(start, page.First, visitResident)
			start = page.First
		}
		if !continues {
			return
		}
		content := r.getContent(page, nil)
		if content == nil || faultCount > 0 {
			faultCount++
			continue
		}
		isLast := end != nil && bytes.Compare(cursor, end) >= 0
		if isLast {
			cursor = end
		}
		continues = r.scanMerged(page.selectRows(content, start, cursor), start, cursor, visit) && !isLast
		start = cursor
	}
}

// scanMerged visits evicted, and the resident rows in [start, end). It returns false if visit has stopped the scan.
func (r *pagedReader) scanMerged(evicted []Row, start, end []byte, visit func(key, value []byte) bool) bool {
	continues := true
	r.resident.Scan(start, end, func(key, value []byte) bool {
		for ; continues && len(evicted) > 0 && bytes.Compare(evicted[0].Key, key) < 0; evicted = evicted[1:] {
			continues = visit(evicted[0].Key, evicted[0].Value)
		}
		continues = continues && visit(key, value)
		return continues
	})
	for ; continues && len(evicted) > 0; evicted = evicted[1:] {
		continues = visit(evicted[0].Key, evicted[0].Value)
	}
	return continues
}

// Prefetch implements kv.Prefetch.
func (r *pagedReader) Prefetch(keys [][]byte) { kv.Prefetch(r.resident, keys) }

// pagedTxn is the kv.Txn of a pagedReader.
type pagedTxn struct {
	pagedReader
	writer kv.Txn
	// sizeChange is the growth of the resident rows of paged tables, in bytes. It is 0 without a usage.
	sizeChange int64

	term           uint64
	barrier        *WriteBarrier
	isBarrierKnown bool
}

func (t *pagedTxn) Set(key, value []byte) {
	t.prepareWrite(key, value)
	t.writer.Set(key, value)
}

func (t *pagedTxn) Delete(key []byte) {
	t.prepareWrite(key, nil)
	t.writer.Delete(key)
}

func (t *pagedTxn) AvailableBuffer() []byte { return t.writer.AvailableBuffer() }

// prepareWrite faults if key is evicted, since the page would otherwise keep a second row with that key.
func (t *pagedTxn) prepareWrite(key, value []byte) {
	if !t.registry.isPaged(key[0]) || t.usage == nil && !t.canFault() {
		return
	}
	previous := t.resident.Get(key)
	if previous == nil && t.canFault() {
		t.getEvicted(key)
	} else if t.canFault() {
		t.recordWriteInBarrier(key)
	}
	t.countWrite(key, previous, value)
}

func (t *pagedTxn) countWrite(key, previous, value []byte) {
	if t.usage == nil {
		return
	}
	t.sizeChange += measureRow(key, value) - measureRow(key, previous)
	if value != nil {
		t.usage.markKey(key)
	}
}

// measureRow returns 0 for an absent row.
func measureRow(key, value []byte) int64 {
	if value == nil {
		return 0
	}
	return int64(len(key) + len(value))
}

// ScanRecentRows is reader.Scan without the pages that were evicted before minTime, in Unix nanoseconds. So it visits
// every resident row, and each other row that has changed since then.
func ScanRecentRows(reader kv.Reader, minTime int64, start, end []byte, visit func(key, value []byte) bool) {
	paged := getPagedReader(reader)
	if paged == nil {
		reader.Scan(start, end, visit)
		return
	}
	paged.scanRows(start, end, scanOptions{faultLimit: maxScanFaultCount, minPageTime: minTime}, visit)
}

// GetResidentRows returns the part of reader that is not evicted. It never faults, and records no use.
func GetResidentRows(reader kv.Reader) kv.Reader {
	paged := getPagedReader(reader)
	if paged == nil {
		return reader
	}
	return paged.resident
}

func getPagedReader(reader kv.Reader) *pagedReader {
	switch typed := reader.(type) {
	case *View:
		return getPagedReader(typed.Reader)
	case *Txn:
		return getPagedReader(typed.Txn)
	case *pagedTxn:
		return &typed.pagedReader
	case *pagedReader:
		return typed
	}
	return nil
}

func makeIndexKey(key []byte) []byte {
	table := byte(tablePage)
	if key[0] == tablePage {
		table = tableIndexPage
	}
	return append(append(make([]byte, 0, len(key)+1), table), key...)
}

// computeFingerprint is part of the stored format. Its result is not 0.
func computeFingerprint(key []byte) uint16 { return max(1, uint16(xxhash.Sum64(key))) }

func (p *Page) countRows() int { return len(p.Fingerprints) / fingerprintBytes }

func (p *Page) getFingerprint(index int) uint16 {
	return binary.BigEndian.Uint16(p.Fingerprints[index*fingerprintBytes:])
}

// selectRows returns the rows of content in [start, end) that have not been loaded. A nil end is unbounded.
func (p *Page) selectRows(content *PageContent, start, end []byte) (rows []Row) {
	for index, row := range content.Rows {
		isInRange := bytes.Compare(row.Key, start) >= 0 && (end == nil || bytes.Compare(row.Key, end) < 0)
		if isInRange && p.getFingerprint(index) != 0 {
			rows = append(rows, row)
		}
	}
	return rows
}

// SelectLoadedRows returns what resolves f in a LoadBatch. content is that of its page.
func (f *Fault) SelectLoadedRows(content *PageContent) LoadedPage {
	loaded := LoadedPage{ObjectID: f.Page.Object.ID, Last: f.Page.Last, IsLost: len(content.Rows) == 0}
	for index, row := range content.Rows {
		if f.Page.getFingerprint(index) != 0 && (f.RowIndexes == nil || slices.Contains(f.RowIndexes, index)) {
			loaded.Rows = append(loaded.Rows, LoadedRow{Index: index, Row: row})
		}
	}
	return loaded
}
