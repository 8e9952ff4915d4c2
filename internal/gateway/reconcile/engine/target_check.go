package engine

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// A create, a link and a rename start from the bucket's current state of their new key, with one request. So a change
// that has returned earlier is no race, however late its event is. See journal/bugs/create-ignored-earlier-put.md.

const (
	// maxTargetVersionCount is the length of the one page of versions that the rename of a directory lists.
	maxTargetVersionCount = 1000
	// maxTargetMarkerCount bounds namespace.TargetCheck.Markers, which each directory of the moved tree stores.
	maxTargetMarkerCount = 128
)

// Target is a name that a call is about to give to a file or a directory.
type Target struct {
	Location model.Location
	// Directory is the record of Location.Directory, or nil if the caller has none.
	Directory *namespace.Directory
	// Source is the entry that a rename moves, or nil. MayReplace means that it replaces an existing file.
	Source     *model.Location
	MayReplace bool
	// IsOccupied means that the name has a file, so that only a delete of its object matters. The check is then nil.
	IsOccupied bool
}

// targetState is what one check has read.
type targetState struct {
	newest bucket.NewestVersion
	// source and record may be nil. prefix is the current one of the directory.
	source *bucketsync.EntrySummary
	record *keytable.RecordReply
	prefix string
}

// mayHaveOutdatedImport reports whether a running import can still commit a version that the newest delete marker
// has replaced. It would displace the new file.
func (s *targetState) mayHaveOutdatedImport() bool {
	if s.newest.Object != nil || s.newest.ID == "" {
		return false
	}
	if s.record == nil {
		return true
	}
	record := &s.record.Record
	return !record.Base.Exists() && record.Intent == nil && !record.Knows(s.newest.ID)
}

// readTargetState sends the HEAD of key, the key of target in directory, and overlaps all queries with it. A rename
// does not wait for another shard here. If that has a newer prefix, its new key stays unchecked.
func (e *Engine) readTargetState(
	ctx context.Context, target Target, directory *namespace.Directory, key string,
) (*targetState, error) {
	state := &targetState{prefix: directory.Prefix}
	return state, e.runBoth(ctx,
		func(ctx context.Context) (err error) {
			state.newest, err = e.Store.HeadNewest(ctx, key)
			return err
		},
		func(ctx context.Context) (err error) {
			if target.Source != nil {
				state.source, err = e.GetSummary(ctx, *target.Source)
			}
			if err != nil || target.Source != nil && target.Source.Directory.Home() != directory.ID.Home() {
				return err
			}
			current, err := e.GetCurrentDirectory(ctx, directory.ID)
			if err == nil {
				state.prefix = current.Prefix
				state.record, err = e.getRecord(ctx, key)
			}
			return err
		})
}

// CheckTarget imports the changes of the key of target that precede the call. It returns nil if that name has no key.
// An error comes with the result of NewFailedCheck.
func (e *Engine) CheckTarget(ctx context.Context, target Target) (*namespace.TargetCheck, error) {
	var err error
	failedCheck := NewFailedCheck(e.Store.GetTime())
	directory := target.Directory
	if directory == nil {
		directory, err = e.GetCurrentDirectory(ctx, target.Location.Directory)
	}
	if err != nil {
		return failedCheck, err
	}
	key := directory.GetKey(target.Location.Name, model.KindFile)
	if len(key) > directory.KeyLimit || IsReserved(key) || !keymap.IsCanonical(target.Location.Name) {
		return nil, nil
	}
	if target.IsOccupied {
		return nil, e.importDeleteOfBase(ctx, key)
	}
	check, err := e.checkTargetKey(ctx, target, directory, key)
	if err != nil {
		check, failedCheck.KeyHash = failedCheck, xxhash.Sum64String(key)
	}
	return check, err
}

// importDeleteOfBase imports the delete of key, if it has one. It sends no request for a file that the bucket has never
// had, such as a briefly held lock file.
func (e *Engine) importDeleteOfBase(ctx context.Context, key string) error {
	reply, err := e.getRecord(ctx, key)
	if err != nil || !reply.Record.Base.Exists() && reply.Record.Intent == nil || reply.Record.Released {
		return err
	}
	newest, err := e.Store.HeadNewest(ctx, key)
	if err != nil || newest.Object != nil || !reply.Record.Base.Exists() && newest.ID == "" {
		return err
	}
	return e.ImportKeys(ctx, []KeyHints{forceKey(key)})
}

// NewFailedCheck returns a check that counts each change since the second of storeTime as a race. storeTime is a result
// of Store.GetTime.
func NewFailedCheck(storeTime time.Time) *namespace.TargetCheck {
	return &namespace.TargetCheck{
		MinTime: storeTime.Truncate(namespace.WriteTimeResolution).UnixNano(), Revision: namespace.AllRevisions,
	}
}

func (e *Engine) checkTargetKey(
	ctx context.Context, target Target, directory *namespace.Directory, key string,
) (*namespace.TargetCheck, error) {
	state, err := e.readTargetState(ctx, target, directory, key)
	newest, source := state.newest, state.source
	switch {
	case err != nil || target.Source != nil && source == nil:
		return nil, err
	case state.prefix != directory.Prefix:
		target.Directory = nil
		return e.CheckTarget(ctx, target)
	case source != nil && source.Stat.Kind == model.KindDirectory:
		return e.checkTargetPrefix(ctx, directory.GetKey(target.Location.Name, model.KindDirectory))
	}
	check := &namespace.TargetCheck{KeyHash: xxhash.Sum64String(key)}
	if !newest.IsIDKnown || newest.ID == bucket.NullVersion {
		check.MinTime = GetFutureWriteTime(e.Store.GetTime())
	} else if newest.ID != "" {
		check.VersionHash = xxhash.Sum64String(string(newest.ID))
	}
	// A PUT that can be newer than the source has raced with it, and keeps the name.
	if target.MayReplace && newest.Object != nil && !e.precedesChange(newest.Object, &source.Stat) {
		return check, nil
	}
	if state.mayHaveOutdatedImport() {
		if err := e.ImportKeys(ctx, []KeyHints{{key, Hints{AwaitsWorker: true}}}); err != nil {
			return nil, err
		}
	} else if state.record != nil && isVersion(newest.Object, state.record.Record.Base.MakeRef(key)) {
		return check, nil
	}
	isKnown, err := e.isKnownVersion(ctx, key, newest.Object)
	if err == nil && !isKnown {
		err = e.ImportKeys(ctx, []KeyHints{forceKey(key)})
	}
	if err != nil {
		return nil, err
	}
	return check, nil
}

// GetFutureWriteTime returns a time that exceeds that of each version which existed at storeTime, a result of
// Store.GetTime.
func GetFutureWriteTime(storeTime time.Time) int64 {
	return storeTime.Truncate(namespace.WriteTimeResolution).Add(2 * namespace.WriteTimeResolution).UnixNano()
}

// precedesChange reports whether object seems older than the last change of file. It only selects which copy a race
// leaves, so it may use the wall clock.
func (e *Engine) precedesChange(object *bucket.Object, file *model.Stat) bool {
	objectAge := e.Store.GetTime().Sub(object.LastModified) - namespace.WriteTimeResolution
	return objectAge > time.Since(time.Unix(0, file.ChangeTime))
}

// checkTargetPrefix returns the check for the keys that the rename of a directory creates below prefix. The store's
// times have whole seconds, so it names the delete markers of the current one.
func (e *Engine) checkTargetPrefix(ctx context.Context, prefix string) (*namespace.TargetCheck, error) {
	check := NewFailedCheck(e.Store.GetTime())
	page, err := e.Store.ListVersions(ctx, bucket.VersionsRequest{Prefix: prefix, Limit: maxTargetVersionCount})
	if err != nil {
		return nil, err
	}
	newestTime, isComplete, lastKey := int64(0), !page.IsTruncated, ""
	for index := range page.Versions {
		version := &page.Versions[index]
		if !version.IsDeleteMarker {
			continue
		}
		newestTime = max(newestTime, version.LastModified.UnixNano())
		switch {
		case version.LastModified.UnixNano() < check.MinTime, version.Key == lastKey:
		case len(check.Markers) == maxTargetMarkerCount,
			index+1 < len(page.Versions) && page.Versions[index+1].Key == version.Key &&
				page.Versions[index+1].LastModified.UnixNano() < check.MinTime:
			isComplete = false
		default:
			lastKey = version.Key
			check.Markers = append(check.Markers, namespace.TargetMarker{
				KeyHash: xxhash.Sum64String(version.Key), VersionHash: xxhash.Sum64String(string(version.Version)),
			})
		}
	}
	if isComplete { // This bound also holds if the store's clock steps back.
		check.MinTime = min(check.MinTime, newestTime+1)
	} else {
		check.UnorderedTime = GetFutureWriteTime(e.Store.GetTime())
	}
	return check, nil
}

// importLaterMarker has the effect of the event of newest, if that is an unknown delete marker which has followed
// check. check may be nil.
func (e *Engine) importLaterMarker(
	ctx context.Context, key string, newest bucket.NewestVersion, check *namespace.TargetCheck,
) error {
	if check == nil || newest.Object != nil || newest.ID == "" ||
		xxhash.Sum64String(string(newest.ID)) == check.VersionHash {
		return nil
	}
	reply, err := e.getRecord(ctx, key)
	if err != nil || reply.Record.Knows(newest.ID) || reply.Record.Base.Exists() { // The caller imports that delete.
		return err
	}
	return e.ImportKeys(ctx, []KeyHints{{key, Hints{Markers: []model.VersionID{newest.ID}}}})
}

// auditDeleteMarkers follows the events of markers, if the key of state has its last known version. A client can have
// written and deleted the key after a file got it, and before the first export of that file. Then the file loses, as if
// both changes had been imported in time, and the result is errChanged.
func (e *Engine) auditDeleteMarkers(ctx context.Context, state keyState, markers []model.VersionID) error {
	record := &state.Record
	isExported := record.Base.Exists()
	if !slices.ContainsFunc(markers, func(marker model.VersionID) bool { return !record.Knows(marker) }) ||
		isExported && (record.History == nil || record.History.Inode == 0) {
		return nil
	}
	file, err := e.readCheckedFile(ctx, state.Name)
	if file == nil || isExported && record.History.Inode != file.File.Inode {
		return err
	}
	history, err := e.readHistory(ctx, state.Name, "")
	if err != nil {
		return err
	}
	write := findDeletedWrite(history, record, file.Sync.TargetCheck)
	if write == nil {
		return nil
	}
	isAbandoned, err := e.canInvolveAbandonedWrite(ctx, state, write.Version)
	if err != nil || isAbandoned {
		return err
	}
	if !isExported {
		object, err := e.headListedObject(ctx, state.Name, write.ID)
		if object == nil {
			return err
		}
		err = e.importChange(ctx, state, object, &keytable.Import{})
		if err != nil {
			return err
		}
		return errChanged // The next attempt imports the delete.
	}
	if !file.Sync.RefersTo(state.Name, record.Base.ID) {
		return errChanged // The result of the export is in transit.
	}
	request := &namespace.DeletedVersions{File: file.File, Objects: []model.ObjectRef{*file.Sync.Source}}
	_, err = bucketsync.DropMovedFile.Call(ctx, e.Caller, file.File.Location.Directory.Home(), request)
	return err
}

// canInvolveAbandonedWrite reports whether deleted or the marker above it can be a late write of the gateway.
func (e *Engine) canInvolveAbandonedWrite(ctx context.Context, state keyState, deleted keytable.Version) (bool, error) {
	if len(state.Record.Abandoned) == 0 {
		return false, nil
	}
	if slices.ContainsFunc(state.Record.Abandoned, func(write keytable.AbandonedWrite) bool {
		return e.canDeleteRemove(state, &write, deleted.ETag) || write.DeletedETag != "" && isMultipartETag(deleted.ETag)
	}) {
		return true, nil
	}
	_, isLate, err := e.examineVersion(ctx, state, deleted.ID)
	return isLate, err
}

// readCheckedFile returns the file at the path of key, saved or not, if its TargetCheck covers it. Otherwise it returns
// nil.
func (e *Engine) readCheckedFile(ctx context.Context, key string) (*namespace.ExportSource, error) {
	prefix, component := keymap.SplitKey(key)
	directory, err := e.findDirectory(ctx, prefix)
	if directory == 0 || component == "" {
		return nil, err
	}
	entry, err := e.GetSummary(ctx, model.Location{Directory: directory, Name: keymap.EncodeFileName(component)})
	if entry == nil {
		return nil, err
	}
	file := &namespace.ExportSource{Sync: entry.Sync, Snapshot: model.Snapshot{Stat: entry.Stat}}
	if !entry.Unsaved {
		file, err = e.readSource(ctx, key, 0) // It applies a move that the walk has yet to store.
	}
	if err != nil || !file.Sync.TargetCheck.Covers(key, file.Snapshot.Stat.Revision) {
		return nil, err
	}
	return file, nil
}

// findDeletedWrite returns the version that an object client has deleted after check, if record knows neither change,
// and every version above them. Otherwise it returns nil.
func findDeletedWrite(history []historyItem, record *keytable.Record, check *namespace.TargetCheck) *historyItem {
	var laterMarker *historyItem
	for index := range history {
		item := &history[index]
		isChecked := xxhash.Sum64String(string(item.ID)) == check.VersionHash
		last := record.LastImport
		isKnown := record.Knows(item.ID) || last != nil && last.Version == item.ID
		switch {
		case item.isMarker && (isChecked || isKnown || item.writeTime.UnixNano() < check.MinTime):
			return nil
		case item.isMarker:
			laterMarker = cmp.Or(laterMarker, item)
		case laterMarker != nil && !isKnown:
			if laterMarker.writeTime.UnixNano() < check.UnorderedTime && item.writeTime.UnixNano() < check.MinTime {
				return nil // as after a recursive delete that has made room for the rename
			}
			return item
		case laterMarker != nil || isChecked || !isKnown:
			return nil
		}
	}
	return nil
}
