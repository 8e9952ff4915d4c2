package engine

import (
	"cmp"
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// IsEmpty reports whether there is no reason to check the key.
func (h *Hints) IsEmpty() bool {
	return len(h.Created) == 0 && len(h.Markers) == 0 && !h.HasOtherEvent && !h.IsForced && !h.NeedsExport &&
		!h.AwaitsWorker
}

// Merge adds the reasons of other to h.
func (h *Hints) Merge(other Hints) {
	if len(h.Created) == 0 {
		h.Trusted = other.Trusted
	}
	h.Created, h.Markers = appendMissing(h.Created, other.Created), appendMissing(h.Markers, other.Markers)
	h.HasOtherEvent, h.IsForced = h.HasOtherEvent || other.HasOtherEvent, h.IsForced || other.IsForced
	h.NeedsExport, h.FirstVersion = h.NeedsExport || other.NeedsExport, cmp.Or(other.FirstVersion, h.FirstVersion)
	h.ListedETag, h.AwaitsWorker = cmp.Or(other.ListedETag, h.ListedETag), h.AwaitsWorker || other.AwaitsWorker
	if other.History != nil {
		h.History = other.History
	}
}

// CountVersions returns the number of versions and delete markers that h announces.
func (h *Hints) CountVersions() int { return len(h.Created) + len(h.Markers) }

// appendMissing takes time in proportion to the lengths of list and additions.
func appendMissing(list, additions []model.VersionID) []model.VersionID {
	if len(additions) == 0 || len(additions) == 1 && slices.Contains(list, additions[0]) {
		return list
	}
	if len(additions) == 1 {
		return append(list, additions[0])
	}
	isListed := makeVersionSet(list)
	for _, version := range additions {
		if !isListed[version] {
			list, isListed[version] = append(list, version), true
		}
	}
	return list
}

func (h *Hints) areKnownTo(record *keytable.Record) bool {
	isUnknown := func(version model.VersionID) bool { return version == bucket.NullVersion || !record.Knows(version) }
	return !h.IsForced && !h.HasOtherEvent && !slices.ContainsFunc(h.Created, isUnknown) &&
		!slices.ContainsFunc(h.Markers, isUnknown)
}

// confirmsObject reports whether an event or a listing in h shows that object is a version of its key.
func (h *Hints) confirmsObject(object *bucket.Object) bool {
	return h.ListedETag != "" && object.ETag == h.ListedETag ||
		object.Version != bucket.NullVersion && slices.Contains(h.Created, object.Version)
}

// ImportKey returns once the effect of hints is durable: the namespace has the version that was
// current at some time during the call, and every announced version that the gateway shadowed.
func (e *Engine) ImportKey(ctx context.Context, key *Key, hints Hints) error {
	return e.repeatWhileStale(ctx, func() error {
		state, err := e.readSettledState(ctx, key)
		if err != nil || hints.areKnownTo(&state.Record) {
			return err
		}
		state.listedHistory, state.announced, key.skipped.handled = hints.History, hints.Created, nil
		ctx := ctx
		if len(hints.Created) > 0 { // Later writes can have followed the announced ones, and the base is below them.
			ctx = bucket.WithHistoryLength(ctx, 4*len(hints.Created)+1)
		}
		isNew := state.Record.Sequence == 0
		mayBeDeleted := len(hints.Markers) > 0 || hints.HasOtherEvent
		// A new record has a History only after a recovery. It needs the audit, whether or not its directory is in use.
		if isNew && state.Record.History == nil && !hints.IsForced {
			if mayBeDeleted {
				e.SkippedDeletes.recordDelete(key.Name, e.Store.GetTime())
			}
			isCovered, err := e.checkCoverage(ctx, key.Name, &hints)
			if err == nil && !isCovered && mayBeDeleted {
				err = e.storeSkippedDelete(ctx, key.Name)
			}
			if err != nil || !isCovered {
				return err
			}
		}
		usedName := e.beginCheckingImport(ctx, state)
		current, err := e.headListedObject(ctx, key.Name, "")
		isChanged := !isVersion(current, state.Record.GetCurrent().MakeRef(key.Name))
		if err == nil && !isChanged {
			isChanged, err = e.hasNewPermissions(ctx, state, current)
		} else if err == nil && current != nil && !hints.confirmsObject(current) {
			err = e.confirmObject(ctx, &state, current)
		}
		if err == nil && !isChanged && current == nil {
			err = e.auditDeleteMarkers(ctx, state, hints.Markers)
		}
		switch {
		case err != nil:
		case isChanged:
			e.prefetchContent(state, current)
			request := &keytable.Import{
				Mode: keytable.ImportAnnounced, MayHavePredecessor: getVersionID(current) != hints.FirstVersion,
			}
			if hints.IsForced {
				request.Mode = keytable.ImportCurrent
			}
			err = e.importCurrent(ctx, state, current, request)
		case isNew && (mayBeDeleted || len(hints.Created) > 0):
			// The tombstone keeps a listing or a trusted event from before the delete from importing the key.
			err = e.advanceRecord(ctx, state, keytable.Transition{Import: &keytable.Import{}})
		case current != nil:
			err = e.verifyAfterLateEvent(ctx, state, current, hints.Created)
		}
		if err != nil {
			return err
		}
		e.confirmCheckingImport(usedName, current)
		if !isChanged && current != nil {
			err = e.auditDeleteMarkers(ctx, state, hints.Markers)
		}
		if err != nil {
			return err
		}
		err = e.auditVersions(ctx, state, hints.Created, getVersionID(current))
		if err == nil {
			e.recordHandledVersions(key, &hints, current)
		}
		return err
	})
}

// prefetchContent takes the version that an import has found, or nil.
func (e *Engine) prefetchContent(state keyState, current *bucket.Object) {
	if e.PrefetchSuccessor != nil && current != nil && current.Refusal == nil && state.Record.Base.Exists() {
		e.PrefetchSuccessor(state.Record.Base.MakeRef(state.Name), &current.ObjectRef)
	}
}

// confirmObject is Store.ConfirmObject. It uses the listing that the import of current needs anyway, if there is one.
func (e *Engine) confirmObject(ctx context.Context, state *keyState, current *bucket.Object) error {
	needsListing := state.Record.GetCurrent().Exists() && lacksPermissions(current) && state.listedHistory == nil
	if needsListing && current.Version != bucket.NullVersion && !isMarker(current) {
		history, err := e.readHistoryToCurrent(ctx, state)
		if err != nil || findHistoryIndex(history, current.Version) >= 0 {
			return err
		}
	}
	return e.Store.ConfirmObject(ctx, current)
}

// importCurrent handles a current version, or the absence of the key, that differs from the record.
func (e *Engine) importCurrent(
	ctx context.Context, state keyState, current *bucket.Object, request *keytable.Import,
) error {
	late, err := e.identifyLateWrite(ctx, state, current)
	if err != nil {
		return err
	}
	if late != nil {
		return e.adoptLateWrite(ctx, state, late)
	}
	state.current = current
	return e.importChange(ctx, state, current, request)
}

// importChange makes object, which is nil for a delete, the base of its key.
func (e *Engine) importChange(
	ctx context.Context, state keyState, object *bucket.Object, request *keytable.Import,
) (err error) {
	if object == nil {
		if err := e.confirmDelete(ctx, &state); err != nil {
			return err
		}
		if request.IsRacing, err = e.canBeLateDelete(ctx, state); err != nil {
			return err
		}
		if err := e.recordDeletedMarker(ctx, state.Name); err != nil {
			return err
		}
	}
	if request.IsRacing && state.Record.IsUnreferenced() { // the gateway meant to remove the base
		return e.advanceRecord(ctx, state, keytable.Transition{Import: request})
	}
	if err := e.adoptFormerSaveBeforeImport(ctx, state, object, request); err != nil {
		return err
	}
	if err := e.checkRaceWindow(ctx, &state, object, request); err != nil {
		return err
	}
	return e.deliverVersion(ctx, state, object, request)
}

// deliverVersion imports object, or the absence of the key if object is nil. It resolves the path
// after object was observed, so an object that was written after a rename stays at its key.
func (e *Engine) deliverVersion(
	ctx context.Context, state keyState, object *bucket.Object, request *keytable.Import,
) error {
	prefix, _ := keymap.SplitKey(state.Name)
	resolve := e.findDirectory
	if object != nil {
		resolve = e.createDirectories
	}
	var err error
	if request.Directory, err = resolve(ctx, prefix); err != nil {
		return err
	}
	if object != nil {
		request.Version, request.WriteTime, request.StoreTime = keytable.NewVersion(&object.ObjectRef),
			object.LastModified.UnixNano(), e.Store.GetTime().UnixNano()
		if object.IsReplica { // It can have arrived just now, so its age counts as 0.
			request.StoreTime = request.WriteTime
		}
		if err := e.setImportAttributes(ctx, request, object, object == state.current); err != nil {
			return err
		}
		request.StoredPermissions = e.getStoredPermissions(request, object)
		if isMarker(object) {
			request.GatewayWriteTime = convertStoreTime(object.LastModified, time.Since(e.Store.GetTime())).UnixNano()
		}
		err = e.omitRepeatedPermissions(ctx, request, object, state)
		if err == nil {
			err = e.addSkippedPermissions(ctx, request, object, state)
		}
		if err == nil {
			err = e.addFormerPermissions(ctx, request, object, state)
		}
		if err == nil {
			err = e.describeBuriedChange(ctx, request, object)
		}
		if err == nil {
			err = e.describeMarker(ctx, request, object)
		}
		if err != nil {
			return err
		}
		if !state.Record.Base.Exists() && !request.Mode.IsRecovery() {
			request.Writer = e.identifyWriter(ctx, object)
		}
	}
	isAccepted, err := e.applyImportOverUnverified(ctx, state, request)
	if err != nil {
		return err
	}
	if !isAccepted {
		return e.refreshForRetry(ctx, request.Directory)
	}
	importCount.Inc()
	return nil
}

func (e *Engine) applyImport(
	ctx context.Context, state keyState, request *keytable.Import,
) (isAccepted bool, err error) {
	isApplied, err := e.ApplyTransition(ctx, state.guardTransition(keytable.Transition{Import: request}))
	if !isApplied || request.Directory == 0 ||
		request.Directory.Home() == keytable.GetShard(state.Name, e.Caller.ShardCount()) {
		return isApplied, err
	}
	answered, err := e.getRecord(ctx, state.Name)
	if err != nil {
		return false, err
	}
	if last := answered.Record.LastImport; request.Mode == keytable.ImportUnseen {
		return last != nil && len(last.Stamp) == 0, nil
	}
	if !request.Mode.IsRecovery() {
		return answered.Record.Base == request.Version, nil
	}
	return answered.Record.Knows(request.Version.ID), nil
}

// checkCoverage reports whether the events of a key without a record must be imported. They need not
// be if its path ends in a directory that is not in use, whose first listing will find the key.
func (e *Engine) checkCoverage(ctx context.Context, key string, hints *Hints) (isCovered bool, err error) {
	prefix, _ := keymap.SplitKey(key)
	if e.CoveredPrefixes != nil {
		if _, isCached := e.CoveredPrefixes.GetIfPresent(prefix); isCached {
			return true, nil
		}
	}
	id, missing, err := e.resolvePrefix(ctx, prefix)
	for ; err == nil && id != 0; missing = missing[1:] {
		var directory *namespace.Directory
		if directory, err = e.getDirectory(ctx, id); err != nil {
			return false, err
		}
		if key == directory.Prefix {
			return true, nil // a marker holds the attributes of an entry in the parent
		}
		if !directory.Covers(namespace.CoverageEvents) {
			if len(hints.Markers) > 0 || hints.HasOtherEvent {
				return false, e.listIfEmpty(ctx, directory)
			}
			return false, nil
		}
		if len(missing) == 0 || len(hints.Created) == 0 || directory.Listed {
			break
		}
		id, err = e.addSubdirectory(ctx, id, missing[0], true)
	}
	if err == nil && e.CoveredPrefixes != nil {
		e.CoveredPrefixes.Set(prefix, struct{}{})
	}
	return true, err
}
