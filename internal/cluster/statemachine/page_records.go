package statemachine

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Row PageObject Page PageContent PageTotals UnreferencedPage PageObjects
//msgp:vartuple WriteBarrier Reservation Eviction EvictionBatch EvictionResult LoadedRow LoadedPage LoadBatch

// Row is a key and its value.
type Row struct {
	Key   []byte `msg:",zerocopy"`
	Value []byte `msg:",zerocopy"`
}

// PageObject identifies the immutable object that stores one PageContent.
type PageObject struct {
	ID uint64
	// Version is that of the store. It is empty until the upload has returned.
	Version []byte `msg:",zerocopy"`
	// Secret encrypts and authenticates the content. No two objects share one.
	Secret [16]byte
}

// PageContent has rows of one table, in key order.
type PageContent struct{ Rows []Row }

// Page is the row of the page index for one PageContent.
//
// Invariant: the ranges from First to Last of two pages are disjoint. Resident rows can lie inside a range.
type Page struct {
	Object PageObject
	First  []byte `msg:",zerocopy"`
	Last   []byte `msg:",zerocopy"`
	// Fingerprints has two bytes for each row of the content: a hash of its key, or 0 once the row has been loaded.
	Fingerprints []byte `msg:",zerocopy"`
	// ByteCount is the size of the rows that have not been loaded.
	ByteCount int64
	// Time is that of the eviction, in Unix nanoseconds. It follows the last change of each row.
	Time int64
}

// PageTotals describes the pages of a shard. Only a shard that has begun an eviction has this record.
type PageTotals struct{ PageCount, RowCount, ByteCount int64 }

// UnreferencedPage is an object that can exist in the store, and that no Page refers to.
type UnreferencedPage struct {
	Object PageObject
	// Term, if not 0, is the only one in which a Page can still come to refer to the object.
	Term uint64
}

// PageObjects is a list of objects.
type PageObjects struct{ Objects []PageObject }

// WriteBarrier watches the keys from First to Last, during Term. See write_barrier.go.
type WriteBarrier struct {
	ID    uint64
	First []byte `msg:",zerocopy"`
	Last  []byte `msg:",zerocopy"`
	Term  uint64
}

// Reservation is the request of ReservePages. Barrier replaces the previous one of the shard.
type Reservation struct {
	Objects []PageObject
	Barrier WriteBarrier
}

// Eviction moves the resident rows with Keys, and the remaining rows of Replaced, to Pages.
type Eviction struct {
	Keys     [][]byte
	Replaced *Page
	Pages    []Page
}

// EvictionBatch is the request of EvictRows.
type EvictionBatch struct {
	Evictions []Eviction
	// Abandoned lists the reserved objects whose evictions have failed before the command.
	Abandoned []PageObject
	// BarrierID is that of the Reservation.
	BarrierID uint64
}

// EvictionResult is the response of EvictRows.
type EvictionResult struct{ RowCount int }

// LoadedRow is the row at Index of a PageContent.
type LoadedRow struct {
	Index int
	Row   Row
}

// LoadedPage has rows of the Page with ObjectID and Last.
type LoadedPage struct {
	ObjectID uint64
	Last     []byte `msg:",zerocopy"`
	Rows     []LoadedRow
	// IsLost discards the page. Only a suspended shard accepts that, since a recovery rebuilds its state.
	IsLost bool
}

// LoadBatch is the request of LoadRows.
type LoadBatch struct{ Pages []LoadedPage }
