package engine

import (
	"cmp"
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// findUnorderedImport returns the stamp of the last import of record, unless source is absent or has been ordered
// against it.
func findUnorderedImport(record *keytable.Record, source *namespace.ExportSource) *namespace.Stamp {
	if record.LastImport == nil || len(record.LastImport.Stamp) == 0 || source.File.Inode == 0 {
		return nil
	}
	stamp := kv.DecodeRecord[namespace.Stamp](record.LastImport.Stamp)
	if stamp.IsSameImport(source.Superseded) {
		return nil
	}
	return stamp
}

// preserveUnseenImport makes a copy of the result of findUnseenImport, and then fails with errChanged.
func (e *Engine) preserveUnseenImport(ctx context.Context, state keyState, source *namespace.ExportSource) error {
	object, race, err := e.findUnseenImport(ctx, state, source)
	if object == nil {
		return err
	}
	request := &keytable.Import{Mode: keytable.ImportUnseen, MayBeRacing: race != raceCertain}
	return cmp.Or(e.deliverVersion(ctx, state, object, request), errChanged)
}

// raceKind says what is known about an import and the file that replaces it.
type raceKind uint8

const (
	raceExcluded raceKind = iota
	racePossible
	raceCertain
)

// findUnseenImport returns the last import of a key, restricted to its owner, if source can be older than it, or its
// writer last read the path before it. Otherwise it returns nil. It covers the races that a rename cannot detect:
// those in which a directory has moved, or the record of the vacant name has expired.
func (e *Engine) findUnseenImport(
	ctx context.Context, state keyState, source *namespace.ExportSource,
) (*bucket.Object, raceKind, error) {
	last, stamp := state.Record.LastImport, findUnorderedImport(&state.Record, source)
	// The first export to the key decides, since the clocks that order the two do not survive a restart.
	if history := state.Record.History; stamp == nil || history != nil && history.Inode == source.File.Inode {
		return nil, raceExcluded, nil
	}
	race, err := e.classifyRace(ctx, stamp, last.IsDetached, source)
	hasReadPath := source.Sync.PathImportIndex != nil
	if err != nil || race == raceExcluded && (hasReadPath || !e.canBeEarlierExport(ctx, source)) {
		return nil, raceExcluded, err
	}
	object, err := e.headRecoveredVersion(ctx, state.Key, last.Version)
	if object == nil || race == raceExcluded && e.identifyWriter(ctx, object) == keytable.WriterGateway {
		return nil, raceExcluded, err // A lifecycle rule can have expired the version.
	}
	return e.restrictToOwner(object, stamp.Owner), max(race, racePossible), nil
}

// classifyRace relates the import with stamp to source, by their stamps and the last read of its writer.
func (e *Engine) classifyRace(
	ctx context.Context, stamp *namespace.Stamp, isDetached bool, source *namespace.ExportSource,
) (raceKind, error) {
	readIndex := source.Sync.PathImportIndex
	isRead := readIndex != nil && *readIndex == stamp.Index
	if readIndex != nil && !isRead && !isDetached {
		return raceCertain, nil
	}
	isOlder, err := e.isImportOlder(ctx, stamp, source.Began)
	if err == nil && !isOlder {
		var isExpired bool
		isExpired, err = e.hasTemporaryFileExpired(ctx, source.SaveTime, stamp)
		if !isExpired {
			return raceCertain, err
		}
	} else if err == nil && !isRead {
		isOlder, err = e.isImportOlder(ctx, stamp, source.FirstMove)
	}
	if isOlder || isRead {
		return raceExcluded, err
	}
	return racePossible, err
}

// hasTemporaryFileExpired reports whether a file with saveTime was no temporary file any more at the write with stamp.
func (e *Engine) hasTemporaryFileExpired(
	ctx context.Context, saveTime *model.ShardTime, stamp *namespace.Stamp,
) (bool, error) {
	pair := namespace.MakeExpiryPair(saveTime, stamp)
	isExpired, isKnown := pair.OrderOnShard()
	if isKnown {
		return isExpired, nil
	}
	order, err := e.OrderWrites(ctx, &pair)
	return err == nil && order.IsObjectOlder, err
}

// canBeEarlierExport reports whether source has moved, and can be a temporary file whose creation a recovery has
// forgotten.
func (e *Engine) canBeEarlierExport(ctx context.Context, source *namespace.ExportSource) bool {
	writer, isMoved := source.Writer, source.FirstMove != nil || len(source.Sync.FormerPaths) > 0
	if isMoved && source.NeedsMetadata {
		writer = e.identifyImportWriter(ctx, &source.Sync, nil)
	}
	return isMoved && writer != keytable.WriterObjectClient
}

// restrictToOwner returns object with permissions for its stored owner only, or else for owner or root. Its directories
// no longer protect it, and it must inherit nothing from those that have its path now.
func (e *Engine) restrictToOwner(object *bucket.Object, owner model.User) *bucket.Object {
	kind, attributes := e.Defaults.getAttributes(object)
	if object.Metadata.FindMissingAttributes()&protocol.SetUID != 0 {
		attributes.UID = uint32(max(owner, 1) - 1)
	}
	attributes.Mode &= 0o700
	restricted := *object
	restricted.Metadata.User = nil // The map belongs to object.
	restricted.Metadata.SetAttributes(kind, attributes)
	return &restricted
}

// isImportOlder reports whether stamp precedes began, which is nil for content that no file program wrote.
func (e *Engine) isImportOlder(ctx context.Context, stamp, began *namespace.Stamp) (bool, error) {
	if began == nil {
		return true, nil
	}
	pair := &namespace.WritePair{Object: *stamp, File: *began}
	if isOlder, isKnown := pair.OrderLogically(); isKnown {
		return isOlder, nil
	}
	order, err := e.OrderWrites(ctx, pair)
	return err == nil && order.IsObjectOlder, err
}
