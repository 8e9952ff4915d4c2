package engine

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// CheckName compares an existing entry only with the key of its own kind, and only with the current
// version. The procedures in this file cover the other events of a name that can be lost.

// UsedNames has the names that hosts have used since their last check for lost events.
type UsedNames interface {
	HasName(model.Location) bool
	// BeginWrite precedes a conditional write or an import of a name's key, and ConfirmWrite follows its success.
	BeginWrite(model.Location)
	ConfirmWrite(model.Location)
}

// sendCheckingWrite is sendWrite. Its condition spares the name of the key the check for a use that has preceded it.
func (e *Engine) sendCheckingWrite(
	ctx context.Context, state keyState, source *namespace.ExportSource, condition bucket.Condition,
) (keytable.Version, error) {
	prefix, component := keymap.SplitKey(state.Name)
	// The old prefix of a move is in no cache, so each of its deletes would cost a call.
	isOldKeyOfMove := source.File.Inode == 0 && state.Record.Mark.Class == keytable.ClassMove
	if e.UsedNames == nil || component == "" || isOldKeyOfMove {
		return e.sendWrite(ctx, state, source, condition)
	}
	location := source.File.Location
	if source.File.Inode == 0 {
		location.Name = keymap.EncodeFileName(component)
		location.Directory, _ = e.findDirectory(ctx, prefix) // After an error the name keeps its check.
	}
	e.UsedNames.BeginWrite(location)
	version, err := e.sendWrite(ctx, state, source, condition)
	if err == nil {
		e.UsedNames.ConfirmWrite(location)
	}
	return version, err
}

// beginCheckingImport precedes the HEAD of an import, which like a write spares the name of an existing file the check
// for an earlier use. It returns the argument of confirmCheckingImport.
func (e *Engine) beginCheckingImport(ctx context.Context, state keyState) model.Location {
	prefix, component := keymap.SplitKey(state.Name)
	if e.UsedNames == nil || component == "" || !state.Record.Base.Exists() {
		return model.Location{}
	}
	directory, _ := e.findDirectory(ctx, prefix) // After an error the name keeps its check.
	location := model.Location{Directory: directory, Name: keymap.EncodeFileName(component)}
	if directory == 0 || !e.UsedNames.HasName(location) {
		return model.Location{}
	}
	entry, _ := e.GetSummary(ctx, location)
	if entry == nil || entry.NeedsMetadata || !entry.Sync.RefersTo(state.Name, state.Record.Base.ID) {
		return model.Location{}
	}
	e.UsedNames.BeginWrite(location)
	return location
}

// confirmCheckingImport follows the import of current, which is nil for a delete.
func (e *Engine) confirmCheckingImport(location model.Location, current *bucket.Object) {
	if location.Directory != 0 && current != nil && current.Refusal == nil {
		e.UsedNames.ConfirmWrite(location)
	}
}

// CheckOtherKeys imports what the bucket has for the name at location, whose entry has kind: the prefix
// beside a file, or the key beside a directory and its marker. It reports whether a directory has no key left.
func (e *Engine) CheckOtherKeys(
	ctx context.Context, location model.Location, kind model.Kind,
) (isKeyless bool, err error) {
	directory, err := e.GetCurrentDirectory(ctx, location.Directory)
	if err != nil {
		return false, err
	}
	key := directory.GetKey(location.Name, model.KindFile)
	if prefix := key + "/"; len(prefix) > directory.KeyLimit || IsReserved(prefix) || keymap.IsAlias(location.Name) {
		return false, nil
	} else if kind != model.KindDirectory {
		return false, e.probeSubdirectory(ctx, directory.ID, prefix)
	}
	const keyCount = 2
	err = e.runConcurrently(ctx, keyCount, keyCount, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			isKeyless, err = e.checkMarker(ctx, key+"/")
		} else if !IsReserved(key) {
			err = e.importIfDifferent(ctx, key, true)
		}
		return err
	})
	return isKeyless && err == nil, err
}

// checkMarker imports the marker of prefix if it differs, and reports whether prefix has no key left.
func (e *Engine) checkMarker(ctx context.Context, prefix string) (isKeyless bool, err error) {
	first, err := e.listFirstKeys(ctx, prefix, 1)
	if err != nil {
		return false, err
	}
	hasMarker := len(first) > 0 && first[0].Key == prefix
	return len(first) == 0, e.importIfDifferent(ctx, prefix, hasMarker)
}

// CheckOwnKey compares the entry at location with one HEAD: of its key, or of its marker if it is a directory.
// Without an entry it checks the key or, with needsPrefix, the key and the prefix with one listing.
func (e *Engine) CheckOwnKey(ctx context.Context, location model.Location, needsPrefix bool) error {
	directory, err := e.GetCurrentDirectory(ctx, location.Directory)
	if err != nil {
		return err
	}
	entry, err := e.GetSummary(ctx, location)
	key := directory.GetKey(location.Name, model.KindFile)
	switch {
	case err != nil || len(key) > directory.KeyLimit || IsReserved(key):
		return err
	case entry != nil && entry.NeedsMetadata, !directory.Listed && entry == nil:
		return e.checkNameIn(ctx, directory, location)
	case entry != nil && entry.Stat.Kind == model.KindDirectory:
		return e.importIfDifferent(ctx, key+"/", true)
	case entry != nil:
		return e.checkFile(ctx, key, entry)
	case !needsPrefix || keymap.IsAlias(location.Name) || len(key) == directory.KeyLimit:
		return e.importIfDifferent(ctx, key, true)
	}
	var hints Hints
	err = e.probeName(ctx, directory.ID, key, &hints)
	if err != nil || hints.ListedETag == "" {
		return err
	}
	return e.importIfDifferent(ctx, key, true)
}

// importIfDifferent imports key unless its record has the current version. Without mayExist the key is known to be
// absent. It leaves a key with a write in progress alone, since the worker of that write imports any version that makes
// it fail.
func (e *Engine) importIfDifferent(ctx context.Context, key string, mayExist bool) error {
	reply, err := e.getRecord(ctx, key)
	if err != nil || reply.Record.Intent != nil {
		return err
	}
	var current *bucket.Object
	if mayExist {
		if current, err = e.headListedObject(ctx, key, ""); err != nil {
			return err
		}
	}
	if getVersionID(current) == reply.Record.GetCurrent().ID {
		return nil
	}
	return e.ImportKeys(ctx, []KeyHints{forceKey(key)})
}

// AuditKey recovers the versions of key that a gateway write has shadowed, without their events.
func (r *Repair) AuditKey(ctx context.Context, key string) error {
	reply, err := r.Engine.getRecord(ctx, key)
	if err != nil || reply.Record.History == nil {
		return err
	}
	page := &bucket.Page{}
	if err := r.Engine.Store.ScanHistory(ctx, key, func(version *bucket.Version) bool {
		page.Versions = append(page.Versions, *version)
		return len(page.Versions) < auditedHistoryLength
	}); err != nil {
		return err
	}
	return r.ImportKeys(ctx, r.newSuspectFinder().appendSuspects(nil, page, r.NeedsAudit))
}

// ImportIfUnknown imports key, which a listing has shown, if its record has no base and no write in progress.
func (e *Engine) ImportIfUnknown(ctx context.Context, key string) error {
	if IsReserved(key) {
		return nil
	}
	reply, err := e.getRecord(ctx, key)
	if err != nil || reply.Record.Base.Exists() || reply.Record.Intent != nil {
		return err
	}
	return e.ImportKeys(ctx, []KeyHints{forceKey(key)})
}
