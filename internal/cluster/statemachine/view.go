package statemachine

import "duplexfs.dev/duplexfs/internal/platform/kv"

// Scope names a part of a shard's state on which a client can hold a read lease. It is not 0.
type Scope uint64

// View is the state that a query reads.
type View struct {
	kv.Reader
	Shard      ShardID
	ShardCount int
	// Scope is set by a query whose answer reveals nothing else, so that other read leases do not delay it.
	Scope Scope

	paged pagedReader
}

// NewView returns the View of resident, and of the pages in source. source and usage may be nil.
func (r *Registry) NewView(resident kv.Reader, shard ShardID, shardCount int, source PageSource, usage *Usage) *View {
	view := &View{Reader: resident, Shard: shard, ShardCount: shardCount}
	view.paged = pagedReader{resident: resident, registry: r, source: source, usage: usage}
	if r.HasPagedTables() {
		view.Reader = &view.paged
	}
	return view
}

// RunRead calls read with v. If it returns faults, read has missed rows, and the caller must discard its outcome.
func (v *View) RunRead(read func(*View)) (faults []Fault) {
	defer func() {
		faults = v.paged.faults
		if len(faults) > 0 {
			_ = recover() // The missing rows can have violated an invariant.
		}
	}()
	read(v)
	return nil
}
