package engine

import (
	"context"
	"slices"
	"sync"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
)

// An import reads each version that it skips once, even if it takes several attempts. It thereby has the effect of
// their events, so a backlog of one key costs one import. See journal/bugs/popular-keys-stalled-the-feed.md.

// skippedVersions is what the attempts at the next import of a key have read. It is safe for concurrent use.
type skippedVersions struct {
	// handled has those whose events need no work if the last attempt succeeds.
	handled []model.VersionID

	mutex           sync.Mutex
	objectByVersion map[model.VersionID]*bucket.Object
}

func (s *skippedVersions) getObject(version model.VersionID) *bucket.Object {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.objectByVersion[version]
}

// addObject keeps only the fields that a search for permissions reads.
func (s *skippedVersions) addObject(object *bucket.Object) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.objectByVersion == nil {
		s.objectByVersion = map[model.VersionID]*bucket.Object{}
	}
	metadata := bucket.Metadata{User: object.Metadata.User}
	s.objectByVersion[object.Version] = &bucket.Object{ObjectRef: object.ObjectRef, Metadata: metadata}
}

// headSkippedVersion is headListedObject for a version of key that its import skips.
func (e *Engine) headSkippedVersion(ctx context.Context, key *Key, version model.VersionID) (*bucket.Object, error) {
	if object := key.skipped.getObject(version); object != nil {
		return object, nil
	}
	object, err := e.headListedObject(ctx, key.Name, version)
	if object != nil && object.Refusal == nil && version != bucket.NullVersion {
		key.skipped.addObject(object)
	}
	return object, err
}

// selectHandled takes the versions between current and the base, newest first. One that is directly below an object
// write needs no audit.
func (s *skippedVersions) selectHandled(current *bucket.Object, versions []model.VersionID) {
	above := current
	for _, version := range versions {
		exportID, _ := parseExportMetadata(above)
		if above != nil && exportID == "" {
			s.handled = append(s.handled, version)
		}
		above = s.getObject(version)
	}
}

// recordHandledVersions ends an import of key for hints, which has found current.
func (e *Engine) recordHandledVersions(key *Key, hints *Hints, current *bucket.Object) {
	if e.RecordHandled != nil {
		versions := slices.Concat(hints.Created, hints.Markers, key.skipped.handled)
		if current != nil {
			versions = append(versions, current.Version)
		}
		e.RecordHandled(key.Name, versions...)
	}
	key.skipped = skippedVersions{}
}
