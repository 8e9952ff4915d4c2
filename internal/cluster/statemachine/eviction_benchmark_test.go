package statemachine_test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// constantRows has every key, so that a benchmark times no search.
type constantRows struct {
	kv.Reader
	value []byte
}

func (r *constantRows) Get([]byte) []byte { return r.value }

// BenchmarkResidentLookup times what a query of one resident row spends on eviction.
func BenchmarkResidentLookup(b *testing.B) {
	keys := make([][]byte, 1<<16)
	for number := range keys {
		keys[number] = append(makeRowKey(firstPagedTable, number), "/claim/document-000001.pdf"...)
	}
	tracking := &statemachine.Usage{}
	tracking.StartGeneration(1 << 20)
	for _, variant := range []struct {
		name     string
		registry *statemachine.Registry
		usage    *statemachine.Usage
	}{
		{"without paged tables", statemachine.NewRegistry(), nil},
		{"below half of the limit", newPagedRegistry(), &statemachine.Usage{}},
		{"with recorded uses", newPagedRegistry(), tracking},
	} {
		b.Run(variant.name, func(b *testing.B) {
			resident, number := &constantRows{value: []byte("row")}, 0
			read := func(view *statemachine.View) { view.Get(keys[number%len(keys)]) }
			for ; b.Loop(); number++ {
				variant.registry.NewView(resident, 1, 1, nil, variant.usage).RunRead(read)
			}
		})
	}
}
