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

// CheckFileAndPrefix is CheckName for a file that also imports the prefix beside it. Both requests are sent at once.
func (e *Engine) CheckFileAndPrefix(ctx context.Context, location model.Location) error {
	directory, err := e.GetCurrentDirectory(ctx, location.Directory)
	if err != nil {
		return err
	}
	prefix, isPossible := getPossiblePrefix(directory, location.Name)
	var keys []KeyHints
	err = e.runBoth(ctx,
		func(ctx context.Context) error { return e.checkNameIn(ctx, directory, location) },
		func(ctx context.Context) (err error) {
			if isPossible {
				keys, err = e.listFirstKeys(ctx, prefix, 1)
			}
			return err
		})
	if err != nil || len(keys) == 0 {
		return err
	}
	// The subdirectory follows the import of the file's deletion, which frees its name.
	directory, err = e.GetCurrentDirectory(ctx, location.Directory)
	if err != nil {
		return err
	}
	if prefix, isPossible = getPossiblePrefix(directory, location.Name); !isPossible {
		return nil
	}
	return e.probeSubdirectory(ctx, directory.ID, prefix)
}

// getPossiblePrefix returns the prefix of name in directory, and whether keys below it could appear under that name.
func getPossiblePrefix(directory *namespace.Directory, name string) (prefix string, isPossible bool) {
	prefix = directory.GetKey(name, model.KindFile) + "/"
	return prefix, len(prefix) <= directory.KeyLimit && !IsReserved(prefix) && !keymap.IsAlias(name)
}

// CheckDirectoryKeys imports the marker of the directory at location, and the key beside it. It reports whether the
// directory has no key left.
func (e *Engine) CheckDirectoryKeys(ctx context.Context, location model.Location) (isKeyless bool, err error) {
	parent, err := e.GetCurrentDirectory(ctx, location.Directory)
	if err != nil {
		return false, err
	}
	prefix, isPossible := getPossiblePrefix(parent, location.Name)
	if !isPossible {
		return false, nil
	}
	err = e.runBoth(ctx,
		func(ctx context.Context) (err error) {
			isKeyless, err = e.checkMarker(ctx, prefix)
			return err
		},
		func(ctx context.Context) error {
			if key := prefix[:len(prefix)-1]; !IsReserved(key) {
				return e.importIfDifferent(ctx, key, true)
			}
			return nil
		})
	return isKeyless && err == nil, err
}

// checkMarker imports the marker of prefix if it differs, and reports whether prefix has no key left. The HEAD of a
// known marker does not wait for the listing.
func (e *Engine) checkMarker(ctx context.Context, prefix string) (isKeyless bool, err error) {
	reply, err := e.getRecord(ctx, prefix)
	if err != nil {
		return false, err
	}
	isKnown := reply.Record.GetCurrent().Exists()
	var first []KeyHints
	err = e.runBoth(ctx,
		func(ctx context.Context) (err error) {
			first, err = e.listFirstKeys(ctx, prefix, 1)
			return err
		},
		func(ctx context.Context) error {
			if isKnown {
				return e.importIfDifferent(ctx, prefix, true)
			}
			return nil
		})
	hasMarker := len(first) > 0 && first[0].Key == prefix
	if err == nil && (!isKnown || !hasMarker) {
		err = e.importIfDifferent(ctx, prefix, hasMarker)
	}
	return len(first) == 0, err
}

// runBoth calls first and second concurrently, and returns the earlier error.
func (e *Engine) runBoth(ctx context.Context, first, second func(context.Context) error) error {
	steps := [...]func(context.Context) error{first, second}
	return e.runConcurrently(ctx, len(steps), len(steps), func(ctx context.Context, index int) error {
		return steps[index](ctx)
	})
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
// absent. It does not wait for a write in progress, but queues an import after it: a later version fails no condition.
func (e *Engine) importIfDifferent(ctx context.Context, key string, mayExist bool) error {
	reply, err := e.getRecord(ctx, key)
	if err != nil {
		return err
	}
	if reply.Record.Intent != nil {
		e.QueueImport(forceKey(key))
		return nil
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
