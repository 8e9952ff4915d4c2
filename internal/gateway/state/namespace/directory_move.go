package namespace

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// The rename of a directory gives each file below it another path, but changes only one entry. The walk carries its
// DirectoryMove to the files. Until the walk of a directory ends, a rename, a link or an export applies it first.

// maxFormerPathCount bounds the length of EntrySync.FormerPaths.
const maxFormerPathCount = 4

// recordDirectoryMove runs on the copy of a directory's entry that command takes from parent.
func (e *Entry) recordDirectoryMove(txn *statemachine.Txn, parent *Directory, command *RenameCommand) {
	move := &DirectoryMove{Stamp: *makeStamp(txn), HasUnreportedReads: command.Request.HasUnreportedReads}
	if txn.ClusterVersion >= 5 {
		move.RenameTime = command.RenameTime
		if check := command.TargetCheck; check != nil {
			move.MinTargetTime, move.UnorderedTargetTime, move.TargetMarkers = check.MinTime, check.UnorderedTime, check.Markers
		}
	}
	if parent.Sync.IsMovePending {
		move.Stamp, move.RenameTime = parent.Sync.Move.Stamp, cmp.Or(parent.Sync.Move.RenameTime, move.RenameTime)
	}
	e.Sync.Move = move
}

// StartMove runs before update replaces the Order and Prefix of d.
func (d *Directory) StartMove(update *PrefixUpdate) {
	move := update.ParentMove
	if update.Order.RenameCount > d.Sync.Order.RenameCount {
		move = update.OwnMove
	}
	if move == nil {
		return
	}
	if d.Sync.IsMovePending { // Some files still lack the earlier move.
		move = &DirectoryMove{
			Stamp: d.Sync.Move.Stamp, HasUnreportedReads: move.HasUnreportedReads || d.Sync.Move.HasUnreportedReads,
			RenameTime: cmp.Or(d.Sync.Move.RenameTime, move.RenameTime), MinTargetTime: move.MinTargetTime,
			UnorderedTargetTime: move.UnorderedTargetTime, TargetMarkers: move.TargetMarkers,
		}
	} else {
		d.Sync.FormerPrefix = d.Prefix
	}
	d.Sync.Move, d.Sync.IsMovePending = move, true
}

// ApplyPendingMove gives entry, which is in d, what the walk of d has yet to store in it. It reports whether entry has
// changed.
func (d *Directory) ApplyPendingMove(entry *Entry) (isChanged bool) {
	if !d.Sync.IsMovePending || entry.Stat.Kind == model.KindDirectory {
		return false
	}
	former := FormerPath{
		xxhash.Sum64String(d.Sync.FormerPrefix + strings.TrimPrefix(d.GetKey(entry.location.Name, model.KindFile), d.Prefix)),
		d.Sync.Move.Stamp,
	}
	if paths := entry.Sync.FormerPaths; (entry.Began == nil || entry.getImportStamp() != nil) &&
		!slices.Contains(paths, former) {
		paths = slices.DeleteFunc(slices.Clone(paths), func(other FormerPath) bool { return other.KeyHash == former.KeyHash })
		entry.Sync.FormerPaths, isChanged = slices.Insert(paths[:min(len(paths), maxFormerPathCount-1)], 0, former), true
	}
	if d.Sync.Move.HasUnreportedReads {
		entry.Sync.PathImportIndex, isChanged = new(uint64(0)), true
	}
	return entry.applyMoveChecks(d.Sync.Move, d.GetKey(entry.location.Name, model.KindFile)) || isChanged
}

// ApplyFormerPath runs before e is ordered against the last object write of key. If e returns to a key that it
// has left with its directory, that departure counts as its FirstMove. It says nothing about any other key.
func (e *Entry) ApplyFormerPath(key string) {
	for _, former := range e.Sync.FormerPaths {
		if former.KeyHash == xxhash.Sum64String(key) &&
			(e.FirstMove == nil || former.Stamp.Round <= e.FirstMove.Round && !precedesOnShard(e.FirstMove, &former.Stamp)) {
			e.FirstMove = &former.Stamp
		}
	}
}

// MakeExportSource is NewExportSource for entry, which is in d and has key, with the effects of the moves of d.
func (d *Directory) MakeExportSource(entry *Entry, key string) *ExportSource {
	d.ApplyPendingMove(entry)
	entry.ApplyFormerPath(key)
	source := NewExportSource(entry)
	source.RenameTimes = d.ListRenameTimes(entry, key)
	return source
}

func precedesOnShard(a, b *Stamp) bool { return a.Shard == b.Shard && a.Index < b.Index }

// recordDeparture runs on the copy of an entry that command takes from directory.
func (e *Entry) recordDeparture(txn *statemachine.Txn, directory *Directory, command *RenameCommand) {
	if directory.ApplyPendingMove(e); e.IsDirectory() && txn.ClusterVersion >= 3 && HasRounds(txn) {
		e.recordDirectoryMove(txn, directory, command)
	}
	key := directory.GetKey(e.location.Name, e.Stat.Kind)
	if command.UncheckedTime != 0 && (e.IsDirectory() || e.Sync.Source != nil && e.Sync.Source.Key == key) {
		e.Sync.UncheckedRename = &UncheckedPrefix{Prefix: key, RenameTime: command.UncheckedTime}
	} else if source := e.Sync.Source; source != nil && source.Key != key && !e.IsDirectory() {
		// The move has yet to check the former key.
		if renameTimes := directory.ListUncheckedTimes(source.Key, key); len(renameTimes) > 0 {
			e.Sync.UncheckedRename = &UncheckedPrefix{Prefix: source.Key, RenameTime: renameTimes[0]}
		}
	}
}

// ListUncheckedTimes returns the RenameTime of each UncheckedPrefix under which key, which is in d, was formerKey,
// newest first.
func (d *Directory) ListUncheckedTimes(formerKey, key string) (renameTimes []int64) {
	for _, unchecked := range d.Sync.UncheckedPrefixes {
		if formerKey == unchecked.Prefix+strings.TrimPrefix(key, d.Prefix) {
			renameTimes = append(renameTimes, unchecked.RenameTime)
		}
	}
	return renameTimes
}

// GetMovedObject returns the version that an UncheckedPrefix can concern, or nil.
func (s *EntrySync) GetMovedObject() *model.ObjectRef { return cmp.Or(s.Source, s.LinkedObject) }

// ListRenameTimes returns the ExportSource.RenameTimes of entry, which is in d and has key.
func (d *Directory) ListRenameTimes(entry *Entry, key string) (renameTimes []int64) {
	if object := entry.Sync.GetMovedObject(); object != nil && object.Key != key && entry.Conflict == nil &&
		!entry.IsDirectory() {
		if entry.Sync.Source != nil {
			renameTimes = d.ListUncheckedTimes(object.Key, key)
		}
		if unchecked := entry.Sync.UncheckedRename; unchecked != nil && object.Key == unchecked.Prefix {
			renameTimes = append(renameTimes, unchecked.RenameTime)
		}
	}
	return renameTimes
}

// inheritUncheckedRename gives e, a new link to source in directory, the check that the move of source has yet to make.
func (e *Entry) inheritUncheckedRename(directory *Directory, source *Entry) {
	if renameTimes := directory.ListRenameTimes(source,
		directory.GetKey(source.location.Name, model.KindFile)); len(renameTimes) > 0 {
		e.Sync.LinkedObject = source.Sync.GetMovedObject()
		e.Sync.UncheckedRename = &UncheckedPrefix{Prefix: e.Sync.LinkedObject.Key, RenameTime: slices.Max(renameTimes)}
	}
}
