package bucketsync

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple RenameCheck RenameChecks
//msgp:ignore RenameCheckStored

const (
	tableRenameCheck = 0x55 // RenameCheck.ID: RenameCheck, on the home of its directory

	maxListedRenameCheckCount = 64
)

// RenameCheck is what the check for deletes saw of a directory before its rename. It is stored until the files that
// were imported between that check and the rename have been checked too.
type RenameCheck struct {
	ID        uint64
	Directory model.InodeID
	// Prefix is that of Directory before the rename.
	Prefix string
	// VisitedInodes has the files below Directory that the check covered.
	VisitedInodes []model.InodeID
	// ListedKeyHashes has the keys that existed at the check, and had no file yet.
	ListedKeyHashes []uint64
	// Time is that of StoreRenameCheck, in Unix nanoseconds.
	Time int64
}

// RenameChecks is the response of ListRenameChecks.
type RenameChecks struct{ Checks []RenameCheck }

// RenameCheckStored is the event emitted by StoreRenameCheck.
type RenameCheckStored struct{}

// The operations on the stored checks of a shard. DeleteRenameCheck and ListRenameChecks read only the ID of their
// request. The latter returns a page of the checks with higher ones.
var (
	StoreRenameCheck  = statemachine.NewCommand[RenameCheck, wire.Empty](1060, "namespace.store_rename_check")
	DeleteRenameCheck = statemachine.NewCommand[RenameCheck, wire.Empty](1061, "namespace.delete_rename_check")
	ListRenameChecks  = statemachine.NewQuery[RenameCheck, RenameChecks](1062, "namespace.list_rename_checks")
)

func registerRenameChecks(registry *statemachine.Registry) {
	StoreRenameCheck.Handle(registry, func(txn *statemachine.Txn, check *RenameCheck) (*wire.Empty, error) {
		stored := *check
		stored.Time = txn.Time
		kv.SetRecord(txn, kv.MakeKey(tableRenameCheck, check.ID), &stored)
		txn.Emit(RenameCheckStored{})
		return nil, nil
	})
	DeleteRenameCheck.Handle(registry, func(txn *statemachine.Txn, check *RenameCheck) (*wire.Empty, error) {
		txn.Delete(kv.MakeKey(tableRenameCheck, check.ID))
		return nil, nil
	})
	ListRenameChecks.Handle(registry, func(view *statemachine.View, after *RenameCheck) (*RenameChecks, error) {
		list := &RenameChecks{}
		start := append(kv.MakeKey(tableRenameCheck, after.ID), 0)
		view.Scan(start, []byte{tableRenameCheck + 1}, func(_, value []byte) bool {
			list.Checks = append(list.Checks, *kv.DecodeRecord[RenameCheck](value))
			return len(list.Checks) < maxListedRenameCheckCount
		})
		return list, nil
	})
}
