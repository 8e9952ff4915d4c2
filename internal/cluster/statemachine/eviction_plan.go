package statemachine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// RowGroup has resident rows of one table that are evicted together.
type RowGroup struct {
	Rows []Row
	// Page, if not nil, is merged with them. No other page overlaps the result.
	Page *Page
}

// Selection is the result of SelectUnusedRows.
type Selection struct {
	Groups []RowGroup
	// Next is the start of the next selection. It is nil after the last row of the shard.
	Next []byte
}

// SelectUnusedRows examines up to rowLimit resident rows of the paged tables, from the key start on. It groups those
// that are neither used nor pinned. A few rows before a page join that page, so that pages stay near pageBytes.
func (v *View) SelectUnusedRows(
	now LeaderTime, start []byte, rowLimit int, pageBytes int64, isUsed func(key []byte) bool,
) Selection {
	paged, resident := &v.paged, &Residents{v.paged.resident, now}
	usage := paged.usage
	paged.usage = nil // The search for pages is no use of the index.
	defer func() { paged.usage = usage }()

	var selection Selection
	var rows []Row
	for table := 0; table < 0xff && selection.Next == nil; table++ {
		first, end := []byte{byte(table)}, []byte{byte(table + 1)}
		if !paged.registry.isPaged(first[0]) || bytes.Compare(start, end) >= 0 {
			continue
		}
		paged.resident.Scan(slices.MaxFunc([][]byte{first, start}, bytes.Compare), end, func(key, value []byte) bool {
			if rowLimit == 0 {
				selection.Next = slices.Clone(key)
				return false
			}
			rowLimit--
			if !isUsed(key) && paged.registry.getPinReason(resident, key, value) == "" {
				rows = append(rows, Row{Key: slices.Clone(key), Value: value})
			}
			return true
		})
		if table == tablePage && len(rows) > 0 && selection.Next == nil { // See EvictionBatch.Validate.
			selection.Next = end
		}
	}
	for len(rows) > 0 {
		group := RowGroup{Page: paged.findPage(rows[0].Key, rows[0].Key[0])}
		rowCount := 1
		for rowCount < len(rows) && rows[rowCount].Key[0] == rows[0].Key[0] &&
			(group.Page == nil || bytes.Compare(rows[rowCount].Key, group.Page.Last) <= 0) {
			rowCount++
		}
		group.Rows, rows = rows[:rowCount], rows[rowCount:]
		isBeforePage := group.Page != nil && bytes.Compare(group.Rows[rowCount-1].Key, group.Page.First) < 0
		if isBeforePage && measureRows(group.Rows) >= pageBytes/2 {
			group.Page = nil
		}
		selection.Groups = append(selection.Groups, group)
	}
	return selection
}

func measureRows(rows []Row) (byteCount int64) {
	for _, row := range rows {
		byteCount += measureRow(row.Key, row.Value)
	}
	return byteCount
}

// MakeBarrier returns the barrier for groups, which are those of one Selection.
func MakeBarrier(id uint64, groups []RowGroup) WriteBarrier {
	barrier := WriteBarrier{ID: id}
	if len(groups) > 0 {
		lastRows := groups[len(groups)-1].Rows
		barrier.First, barrier.Last = groups[0].Rows[0].Key, lastRows[len(lastRows)-1].Key
	}
	return barrier
}

// IsStillEvictable reports whether the rows of group are unchanged and not pinned. The leader asks that after
// ReservePages, whose barrier covers all later writes.
func (v *View) IsStillEvictable(now LeaderTime, group *RowGroup) bool {
	resident := &Residents{v.paged.resident, now}
	return !slices.ContainsFunc(group.Rows, func(row Row) bool {
		return !bytes.Equal(resident.Get(row.Key), row.Value) ||
			v.paged.registry.getPinReason(resident, row.Key, row.Value) != ""
	})
}

// PlanEviction returns the eviction of g, and the content of each of its pages, which have about equal sizes of up to
// pageBytes. replaced is the content of g.Page, or nil. The caller sets each Page.Object.
func (g *RowGroup) PlanEviction(replaced *PageContent, pageBytes int64) (Eviction, []PageContent) {
	eviction := Eviction{Replaced: g.Page}
	for _, row := range g.Rows {
		eviction.Keys = append(eviction.Keys, row.Key)
	}
	rows := g.Rows
	if g.Page != nil {
		rows = append(g.Page.selectRows(replaced, nil, nil), rows...)
		slices.SortFunc(rows, func(left, right Row) int { return bytes.Compare(left.Key, right.Key) })
	}
	totalBytes := measureRows(rows)
	targetBytes := totalBytes / ((totalBytes + pageBytes - 1) / pageBytes)

	var contents []PageContent
	for len(rows) > 0 {
		page, rowCount := Page{First: rows[0].Key}, 0
		for ; rowCount < len(rows) && page.ByteCount <= targetBytes; rowCount++ {
			row := rows[rowCount]
			page.Last, page.ByteCount = row.Key, page.ByteCount+measureRow(row.Key, row.Value)
			page.Fingerprints = binary.BigEndian.AppendUint16(page.Fingerprints, computeFingerprint(row.Key))
		}
		eviction.Pages, contents = append(eviction.Pages, page), append(contents, PageContent{rows[:rowCount]})
		rows = rows[rowCount:]
	}
	return eviction, contents
}

// StateSize is the size of the keys and values of resident rows, in bytes.
type StateSize struct {
	TotalBytes int64
	// PinnedBytes is the part that cannot be evicted. It is an estimate if there are many rows.
	PinnedBytes map[PinReason]int64

	pagedRowCount int
}

const (
	// Beyond exactRowCount rows, a PinRule examines one in sampleInterval, since it costs more than the scan.
	exactRowCount  = 16384
	sampleInterval = 17
)

// MeasureRows adds up to rowLimit resident rows, from the key start on, to size. It returns the next start, or nil.
func (v *View) MeasureRows(now LeaderTime, start []byte, rowLimit int, size *StateSize) (next []byte) {
	resident, registry := &Residents{v.paged.resident, now}, v.paged.registry
	if size.PinnedBytes == nil {
		size.PinnedBytes = map[PinReason]int64{}
	}
	resident.Scan(start, nil, func(key, value []byte) bool {
		if rowLimit == 0 {
			next = slices.Clone(key)
			return false
		}
		rowLimit--
		byteCount := measureRow(key, value)
		size.TotalBytes += byteCount
		if registry.isPaged(key[0]) {
			size.pagedRowCount++
			if size.pagedRowCount > exactRowCount && size.pagedRowCount%sampleInterval != 0 {
				return true
			} else if size.pagedRowCount > exactRowCount {
				byteCount *= sampleInterval
			}
		}
		reason := registry.getPinReason(resident, key, value)
		if reason != "" && reason != PinnedByOtherRows {
			size.PinnedBytes[reason] += byteCount
		}
		return true
	})
	return next
}

// ListPages returns up to limit pages whose last keys follow the key after, which is nil at first.
func ListPages(reader kv.Reader, after []byte, limit int) (pages []*Page) {
	for _, table := range []byte{tableIndexPage, tablePage} { // The keys in the pages of the index are the lowest.
		reader.Scan(append(append([]byte{table}, after...), 0), []byte{table + 1}, func(_, value []byte) bool {
			if len(pages) < limit {
				pages = append(pages, kv.DecodeRecord[Page](value))
			}
			return len(pages) < limit
		})
	}
	return pages
}

// ReloadPage returns the current index row of page, or nil if the index no longer refers to its object.
func ReloadPage(reader kv.Reader, page *Page) *Page {
	stored := kv.GetRecord[Page](reader, makeIndexKey(page.Last))
	if stored == nil || stored.Object.ID != page.Object.ID {
		return nil
	}
	return stored
}

// CheckContent returns an error unless p describes content, and none of its evicted rows is also in resident.
func (p *Page) CheckContent(resident kv.Reader, content *PageContent) error {
	rows := content.Rows
	if len(rows) != p.countRows() || !bytes.Equal(rows[0].Key, p.First) || !bytes.Equal(rows[len(rows)-1].Key, p.Last) {
		return fmt.Errorf("its %d rows are not the %d from %q to %q", len(rows), p.countRows(), p.First, p.Last)
	}
	for index, row := range rows {
		switch fingerprint := p.getFingerprint(index); {
		case fingerprint == 0:
		case fingerprint != computeFingerprint(row.Key):
			return fmt.Errorf("row %q has the wrong fingerprint %d", row.Key, fingerprint)
		case resident.Get(row.Key) != nil:
			return fmt.Errorf("row %q is also resident", row.Key)
		}
	}
	return nil
}
