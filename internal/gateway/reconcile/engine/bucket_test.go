package engine_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

var (
	errNoSuchKey       = status.Errorf(status.NotFound, "no such key")
	errConditionFailed = status.Errorf(status.Stale, "the condition failed")
	errThrottled       = status.Errorf(status.Overloaded, "throttled")
	errTimeout         = bucket.NewTimeoutError("the write timed out")
)

// modelVersion is a version whose body is a token that identifies one user write. ETags are
// independent of tokens, so that two writes can have "identical bytes" and still be told apart.
type modelVersion struct {
	bucket.Version
	token string
}

// modelBucket implements engine.Store with the semantics of Amazon S3.
type modelBucket struct {
	world *world
	// histories holds the versions of each key, newest first.
	histories     map[string][]*modelVersion
	versionCount  int
	pageLength    int
	delayedWrites []func()
	requestCounts map[string]int
}

func newModelBucket(w *world) *modelBucket {
	return &modelBucket{world: w, histories: map[string][]*modelVersion{}, pageLength: 3, requestCounts: map[string]int{}}
}

// findVersion returns a version of key, or the current one if id is empty. It returns nil for a delete marker.
func (b *modelBucket) findVersion(key string, id model.VersionID) *modelVersion {
	index := slices.IndexFunc(b.histories[key], func(version *modelVersion) bool { return id == "" || version.Version.Version == id })
	if index < 0 || b.histories[key][index].IsDeleteMarker {
		return nil
	}
	return b.histories[key][index]
}

// insertVersion adds a version at index of the history of key. An empty etag makes a delete marker.
func (b *modelBucket) insertVersion(key string, index int, token, etag string, metadata map[string]string) *modelVersion {
	b.versionCount++
	id := model.VersionID(fmt.Sprint("v", b.versionCount))
	version := &modelVersion{token: token}
	version.ObjectRef = model.ObjectRef{Key: key, Version: id, ETag: etag, Size: uint64(len(token))}
	version.IsDeleteMarker, version.Metadata.User, version.LastModified = etag == "", metadata, time.Unix(0, b.world.simulator.Time)
	b.histories[key] = slices.Insert(b.histories[key], index, version)
	hints := engine.Hints{Created: []model.VersionID{id}, Trusted: &engine.Announcement{ETag: etag, Size: version.Size}}
	if version.IsDeleteMarker {
		hints = engine.Hints{Markers: hints.Created}
	}
	b.world.requeueHints(key, hints)
	b.world.logStep("    bucket: %q gains %s with token %q and ETag %q at index %d", key, id, token, etag, index)
	return version
}

func (b *modelBucket) readToken(extents model.Extents) string {
	if len(extents) == 0 {
		return ""
	}
	if object := extents[0].Object; object != nil {
		return b.findVersion(object.Key, object.Version).token
	}
	return string(extents[0].Data)
}

func (b *modelBucket) serveRequest(name string, serve func() error) error {
	return b.world.runWhenReady(func() error {
		b.requestCounts[name]++
		err := serve()
		b.world.logStep("  %s: %s: %v", b.world.running.name, name, err)
		return err
	})
}

func (b *modelBucket) Head(_ context.Context, key string, id model.VersionID) (object *bucket.Object, err error) {
	err = b.serveRequest("HEAD", func() error {
		version := b.findVersion(key, id)
		if version == nil {
			return errNoSuchKey
		}
		object = new(version.Object)
		return nil
	})
	return object, err
}

func (b *modelBucket) ScanHistory(_ context.Context, key string, visit func(*bucket.Version) bool) error {
	return b.serveRequest("LIST", func() error {
		for _, version := range b.histories[key] {
			if !visit(&version.Version) {
				break
			}
		}
		return nil
	})
}

func (b *modelBucket) List(_ context.Context, query bucket.ListRequest) (*bucket.Page, error) {
	marker := cmp.Or(query.ContinuationToken, query.StartAfter)
	return b.listPage(bucket.VersionsRequest{Prefix: query.Prefix, Delimiter: query.Delimiter, KeyMarker: marker, Limit: query.Limit}, true)
}

func (b *modelBucket) ListVersions(_ context.Context, query bucket.VersionsRequest) (*bucket.Page, error) {
	return b.listPage(query, false)
}

func (b *modelBucket) listPage(query bucket.VersionsRequest, onlyCurrent bool) (*bucket.Page, error) {
	page, limit := &bucket.Page{}, min(cmp.Or(query.Limit, b.pageLength), b.pageLength)
	reserveItem := func(key string, id model.VersionID) bool {
		if page.IsTruncated = len(page.Versions)+len(page.Prefixes) == limit; !page.IsTruncated {
			page.NextKeyMarker, page.NextVersionMarker, page.NextContinuationToken = key, id, key
		}
		return !page.IsTruncated
	}
	return page, b.serveRequest("LIST", func() error {
		for _, key := range slices.Sorted(maps.Keys(b.histories)) {
			suffix, isMatch := strings.CutPrefix(key, query.Prefix)
			if !isMatch || key < query.KeyMarker || onlyCurrent && b.findVersion(key, "") == nil {
				continue
			}
			if component, _, isNested := strings.Cut(suffix, "/"); isNested && query.Delimiter != "" {
				if prefix := query.Prefix + component + "/"; prefix != query.KeyMarker && prefix != page.NextKeyMarker && reserveItem(prefix, "") {
					page.Prefixes = append(page.Prefixes, prefix)
				}
				continue
			}
			isAfterMarker := key != query.KeyMarker
			for index, version := range b.histories[key] {
				if item := version.Version; isAfterMarker && (index == 0 || !onlyCurrent) && reserveItem(key, item.Version) {
					item.IsLatest, item.Metadata = index == 0, bucket.Metadata{}
					page.Versions = append(page.Versions, item)
				}
				isAfterMarker = isAfterMarker || version.Version.Version == query.VersionMarker
			}
		}
		return nil
	})
}

func (b *modelBucket) Upload(_ context.Context, upload *content.Upload) (model.ObjectRef, error) {
	token := b.readToken(upload.Snapshot.Extents)
	return b.writeConditionally("PUT", upload.Key, upload.Condition, token, b.world.oracle.getETag(token), upload.UserMetadata)
}

func (b *modelBucket) Delete(_ context.Context, key string, condition bucket.Condition) (model.VersionID, error) {
	marker, err := b.writeConditionally("DELETE", key, condition, "", "", nil)
	return marker.Version, err
}

func (b *modelBucket) writeConditionally(name, key string, condition bucket.Condition, token, etag string, metadata map[string]string) (model.ObjectRef, error) {
	var written model.ObjectRef
	apply := func() error {
		current := b.findVersion(key, "")
		switch {
		case b.world.now >= condition.IssuedAt+bucket.WriteLifetime:
			return status.Errorf(status.Unavailable, "the signature has expired")
		case current == nil && condition.ETag != "" || current != nil && current.ETag != condition.ETag:
			return errConditionFailed
		}
		b.world.oracle.checkExport(key, token)
		written = b.insertVersion(key, 0, token, etag, metadata).ObjectRef
		return nil
	}
	err := b.serveRequest(name, func() error {
		switch b.world.chooser.chooseFault(4, false) {
		case 1:
			return errThrottled
		case 2:
			_ = apply() // the reply is lost
			return errTimeout
		case 3:
			b.delayedWrites = append(b.delayedWrites, func() { b.world.logStep("delayed %s of %s: %v", name, key, apply()) })
			return errTimeout
		}
		return apply()
	})
	if err != nil {
		return model.ObjectRef{}, err
	}
	return written, nil
}

func (b *modelBucket) applyDelayedWrite(index int) {
	b.delayedWrites[index]()
	b.delayedWrites = slices.Delete(b.delayedWrites, index, index+1)
}
