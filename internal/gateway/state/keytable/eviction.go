package keytable

import (
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

const (
	// PinnedByExport keeps a row until the bucket has its last change.
	PinnedByExport statemachine.PinReason = "unexported changes"
	// pinnedByTombstone spares a row that will soon be reclaimed its eviction and its load.
	pinnedByTombstone statemachine.PinReason = "recently deleted keys"
	pinnedByRace      statemachine.PinReason = "saves within their race window"
)

// RaceRule reports whether a write can still race with save, which has size bytes.
type RaceRule func(resident *statemachine.Residents, save *ExportedSave, size uint64) bool

// RegisterPagedTables permits the eviction of the key table's rows.
func RegisterPagedTables(registry *statemachine.Registry, canRace RaceRule) {
	registry.AddPagedTable(tableRecord, canRace.pinRecord)
	registry.AddPagedTable(tableLastImport, statemachine.PinNoRow)
}

// pinRecord keeps each record that has work, or that a recovery keeps for a race.
func (canRace RaceRule) pinRecord(resident *statemachine.Residents, _, value []byte) statemachine.PinReason {
	record := kv.DecodeRecord[Record](value)
	switch {
	case record.isTombstone():
		return pinnedByTombstone
	case record.Mark != nil, record.Intent != nil, record.Delivery != nil, record.Released, record.Late != nil,
		len(record.Abandoned) > 0, len(record.Displaced) > 0, record.FormerSave != nil:
		return PinnedByExport
	case record.Save != nil && canRace(resident, record.Save, record.Base.Size):
		return pinnedByRace
	}
	return ""
}
