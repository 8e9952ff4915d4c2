package engine

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// PointerStore is implemented by bucket.Client.
type PointerStore interface {
	PutPointer(ctx context.Context, key string, version model.VersionID) error
	RemovePointer(ctx context.Context, key string, version model.VersionID) error
}

// describeDisplacement completes intent, which writes source to the key of state.
func describeDisplacement(intent *keytable.Intent, state keyState, source *namespace.ExportSource) {
	record := &state.Record
	isOwner := source.Sync.RefersTo(state.Name, record.Base.ID) ||
		namespace.HasPredecessor(source.Predecessors, state.Name, record.Base.ID) ||
		!intent.IsDelete() && record.History != nil && record.History.Inode == source.File.Inode
	intent.DisplacesBase = record.Base.Size > 0 && record.IsBaseNeeded() && !isOwner
	if version := source.Sync.Source; version != nil && version.Key == state.Name &&
		record.FindDisplaced(version.Version) != nil {
		intent.ReturnedVersion = version.Version
	}
}

// removeReleasedPointers removes the pointer to each displaced version of state that no inode refers to any more.
func (e *Engine) removeReleasedPointers(ctx context.Context, state keyState) error {
	for _, displaced := range state.Record.Displaced {
		if !displaced.IsReleased {
			continue
		}
		if err := e.Pointers.RemovePointer(ctx, state.Name, displaced.ID); err != nil {
			return err
		}
		if err := e.advanceRecord(ctx, state, keytable.Transition{RemovedPointer: displaced.ID}); err != nil {
			return err
		}
	}
	return nil
}
