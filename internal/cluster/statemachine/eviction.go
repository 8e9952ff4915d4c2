package statemachine

import (
	"bytes"
	"encoding/binary"
	"slices"

	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// An eviction has three steps: ReservePages records the objects, so that none can leak, the leader uploads them, and
// EvictRows replaces the rows unless they have been written since. Each command is safe to delay and to omit, and all
// but ReservePages to repeat. Only the leader itself proposes them, so no router repeats that.
var (
	// ReservePages precedes the upload of objects.
	ReservePages = NewCommand[Reservation, wire.Empty](1260, "paging.reserve_pages")
	// EvictRows applies each eviction that is still valid, and ends the reservation of all objects in the batch.
	EvictRows = NewCommand[EvictionBatch, EvictionResult](1261, "paging.evict_rows")
	// LoadRows makes evicted rows resident. It skips those that their pages no longer have.
	LoadRows = NewCommand[LoadBatch, wire.Empty](1262, "paging.load_rows")
	// ForgetPages follows the deletion of objects from ListUnreferencedPages.
	ForgetPages = NewCommand[PageObjects, wire.Empty](1263, "paging.forget_pages")
)

func registerEviction(registry *Registry) {
	ReservePages.Handle(registry, reservePages)
	EvictRows.Handle(registry, evictRows)
	LoadRows.Handle(registry, loadRows)
	ForgetPages.Handle(registry, forgetPages)
}

func makeUnreferencedKey(objectID uint64) []byte { return kv.MakeKey(tableUnreferencedPage, objectID) }

// releaseObject stores no secret, so the object is unreadable even if its deletion fails.
func releaseObject(txn *Txn, object *PageObject) {
	record := &UnreferencedPage{Object: PageObject{ID: object.ID, Version: object.Version}}
	kv.SetRecord(txn, makeUnreferencedKey(object.ID), record)
}

func isReserved(txn *Txn, object *PageObject) bool {
	record := kv.GetRecord[UnreferencedPage](txn, makeUnreferencedKey(object.ID))
	return record != nil && record.Term == txn.Term
}

func reservePages(txn *Txn, request *Reservation) (*wire.Empty, error) {
	raiseBarrier(txn, &request.Barrier)
	for _, object := range request.Objects {
		record := &UnreferencedPage{Object: PageObject{ID: object.ID}, Term: txn.Term}
		kv.SetRecord(txn, makeUnreferencedKey(object.ID), record)
	}
	return nil, nil
}

func forgetPages(txn *Txn, request *PageObjects) (*wire.Empty, error) {
	for _, object := range request.Objects {
		txn.Delete(makeUnreferencedKey(object.ID))
	}
	return nil, nil
}

// ListUnreferencedPages returns up to limit objects that no command of term or of a later one can refer to.
func ListUnreferencedPages(reader kv.Reader, term uint64, limit int) (objects []PageObject) {
	kv.ScanPrefix(reader, []byte{tableUnreferencedPage}, func(_, value []byte) bool {
		record := kv.DecodeRecord[UnreferencedPage](value)
		if record.Term < term {
			objects = append(objects, record.Object)
		}
		return len(objects) < limit
	})
	return objects
}

// GetPageTotals returns zeros for a shard that has never evicted a row.
func GetPageTotals(reader kv.Reader) PageTotals {
	totals := kv.GetRecord[PageTotals](reader, pageTotalsKey)
	if totals == nil {
		return PageTotals{}
	}
	return *totals
}

// addPage counts page toward t. sign is 1 or -1.
func (t *PageTotals) addPage(page *Page, sign int64) {
	t.PageCount += sign
	t.RowCount += sign * int64(page.countEvictedRows())
	t.ByteCount += sign * page.ByteCount
}

func (p *Page) countEvictedRows() (rowCount int) {
	for index := range p.countRows() {
		if p.getFingerprint(index) != 0 {
			rowCount++
		}
	}
	return rowCount
}

func evictRows(txn *Txn, batch *EvictionBatch) (*EvictionResult, error) {
	result, totals := &EvictionResult{}, GetPageTotals(txn)
	isUnchanged := make([]bool, len(batch.Evictions))
	for index := range batch.Evictions {
		isUnchanged[index] = areRowsUnchanged(txn, batch.BarrierID, batch.Evictions[index].Keys)
	}
	barrier := txn.paged.getBarrier()
	if barrier != nil && barrier.ID == batch.BarrierID {
		removeBarrier(txn)
	}
	for index := range batch.Evictions {
		eviction := &batch.Evictions[index]
		if isUnchanged[index] && arePagesValid(txn, eviction) {
			applyEviction(txn, eviction, &totals)
			result.RowCount += len(eviction.Keys)
			continue
		}
		for _, page := range eviction.Pages {
			batch.Abandoned = append(batch.Abandoned, page.Object)
		}
	}
	for _, object := range batch.Abandoned {
		if isReserved(txn, &object) {
			releaseObject(txn, &object)
		}
	}
	return result, nil
}

// arePagesValid reports whether the pages of eviction can enter the index. A row that has been added to their range
// since the upload stays resident.
func arePagesValid(txn *Txn, eviction *Eviction) bool {
	if slices.ContainsFunc(eviction.Pages, func(page Page) bool { return !isReserved(txn, &page.Object) }) {
		return false
	}
	first, last := eviction.Pages[0].First, eviction.Pages[len(eviction.Pages)-1].Last
	if replaced := eviction.Replaced; replaced != nil {
		stored := ReloadPage(txn, replaced)
		if stored == nil || !bytes.Equal(stored.Fingerprints, replaced.Fingerprints) {
			return false
		}
	}
	other := txn.paged.findPage(first, first[0])
	if other != nil && eviction.Replaced != nil && other.Object.ID == eviction.Replaced.Object.ID {
		other = txn.paged.findPage(append(slices.Clip(other.Last), 0), first[0])
	}
	return other == nil || bytes.Compare(other.First, last) > 0
}

func applyEviction(txn *Txn, eviction *Eviction, totals *PageTotals) {
	for _, key := range eviction.Keys {
		txn.Delete(key)
	}
	if replaced := eviction.Replaced; replaced != nil {
		removePage(txn, replaced)
		totals.addPage(replaced, -1)
	}
	for index := range eviction.Pages {
		page := &eviction.Pages[index]
		page.Time = txn.Time
		if eviction.Replaced != nil {
			page.Time = max(txn.Time, eviction.Replaced.Time)
		}
		kv.SetRecord(txn, makeIndexKey(page.Last), page)
		txn.Delete(makeUnreferencedKey(page.Object.ID))
		totals.addPage(page, 1)
	}
	kv.SetRecord(txn, pageTotalsKey, totals)
}

func removePage(txn *Txn, page *Page) {
	txn.Delete(makeIndexKey(page.Last))
	releaseObject(txn, &page.Object)
}

func loadRows(txn *Txn, batch *LoadBatch) (*wire.Empty, error) {
	totals := GetPageTotals(txn)
	for _, loaded := range batch.Pages {
		page := kv.GetRecord[Page](txn, makeIndexKey(loaded.Last))
		if page == nil || page.Object.ID != loaded.ObjectID || loaded.IsLost && GetSuspension(txn) == nil {
			continue
		}
		totals.addPage(page, -1)
		page.Fingerprints = slices.Clone(page.Fingerprints)
		for _, row := range loaded.Rows {
			if page.getFingerprint(row.Index) == 0 {
				continue
			}
			binary.BigEndian.PutUint16(page.Fingerprints[row.Index*fingerprintBytes:], 0)
			page.ByteCount -= measureRow(row.Row.Key, row.Row.Value)
			txn.paged.countWrite(row.Row.Key, nil, row.Row.Value)
			txn.paged.writer.Set(row.Row.Key, slices.Clone(row.Row.Value))
		}
		if loaded.IsLost || page.countEvictedRows() == 0 {
			removePage(txn, page)
		} else {
			kv.SetRecord(txn, makeIndexKey(page.Last), page)
			totals.addPage(page, 1)
		}
		kv.SetRecord(txn, pageTotalsKey, &totals)
	}
	return nil, nil
}

// Validate implements Validator. A batch with rows of the index and others could fault on a page that it creates.
func (b *EvictionBatch) Validate(int) error {
	for index, eviction := range b.Evictions {
		if len(eviction.Keys) == 0 || len(eviction.Keys[0]) == 0 || len(eviction.Pages) == 0 {
			return status.Errorf(status.InvalidArgument, "eviction %d has %d keys and %d pages",
				index, len(eviction.Keys), len(eviction.Pages))
		}
		if (eviction.Keys[0][0] == tablePage) != (b.Evictions[0].Keys[0][0] == tablePage) {
			return status.Errorf(status.InvalidArgument, "only one of evictions 0 and %d is of the page index", index)
		}
	}
	return nil
}
