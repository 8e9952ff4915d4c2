package engine_test

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	lateWriteFault     = 4
	repeatedWriteFault = 5
	writeFaultCount    = 6
)

var (
	errNoSuchKey       = status.Errorf(status.NotFound, "no such key")
	errConditionFailed = bucket.NewRefusalError(status.Stale, "the condition failed")
	errThrottled       = bucket.NewRefusalError(status.Overloaded, "throttled")
	errArchived        = status.Errorf(status.Archived, "the version is archived")
	errTimeout         = bucket.NewTimeoutError("the write timed out")
)

// modelVersion is a version whose body is a token that identifies one user write. ETags are
// independent of tokens, so that two writes can have "identical bytes" and still be told apart.
type modelVersion struct {
	bucket.Version
	token string
	// number counts the versions of the bucket.
	number int
	// writeTime is when it was written, on the clock of the world.
	writeTime time.Duration
	// isLate marks a gateway write that took effect after the gateway could stop waiting for it.
	isLate bool
	// precedesRefusedDelete marks a version that existed when the store refused a delete of the gateway, and is newer than
	// its base.
	precedesRefusedDelete bool
	// exportTime is when a gateway write first made the bytes current at the key, or 0.
	exportTime time.Duration
	// isArchived makes each read and copy of the version fail.
	isArchived bool
}

// modelBucket implements engine.Store with the semantics of Amazon S3.
type modelBucket struct {
	answeredUploads []model.ObjectRef

	world *world
	// histories holds the versions of each key, newest first.
	histories    map[string][]*modelVersion
	versionCount int
	pageLength   int
	// By default, delayedWrites take effect before the clock advances, and lateWrites after all else.
	delayedWrites, lateWrites []func()
	// uploadKeys holds the key of each multipart upload in progress.
	uploadKeys    []string
	requestCounts map[string]int
	clockOffset   time.Duration
	// ignoresDeleteConditions makes each delete of the gateway unconditional.
	ignoresDeleteConditions bool
}

func newModelBucket(w *world) *modelBucket {
	return &modelBucket{world: w, histories: map[string][]*modelVersion{}, pageLength: 3, requestCounts: map[string]int{}}
}

// findVersion returns a version of key, or the current one if id is empty. It returns nil for a delete marker.
func (b *modelBucket) findVersion(key string, id model.VersionID) *modelVersion {
	index := slices.IndexFunc(b.histories[key], func(version *modelVersion) bool {
		return id == "" || version.Version.Version == id
	})
	if index < 0 || b.histories[key][index].IsDeleteMarker {
		return nil
	}
	return b.histories[key][index]
}

// insertVersion adds a version at index of the history of key. An empty etag makes a delete marker.
func (b *modelBucket) insertVersion(
	key string, index int, token, etag string, metadata map[string]string,
) *modelVersion {
	b.versionCount++
	id := model.VersionID(fmt.Sprint("v", b.versionCount))
	version := &modelVersion{token: token, number: b.versionCount, writeTime: b.world.now}
	version.ObjectRef = model.ObjectRef{Key: key, Version: id, ETag: etag, Size: uint64(len(token))}
	version.IsDeleteMarker, version.Metadata.User, version.LastModified = etag == "", metadata,
		b.GetTime().Truncate(time.Second)
	b.histories[key] = slices.Insert(b.histories[key], index, version)
	announcement := &engine.Announcement{ETag: etag, Size: version.Size, WriteTime: b.GetTime().UnixNano()}
	hints := engine.Hints{Created: []model.VersionID{id}, Trusted: announcement}
	if version.IsDeleteMarker {
		hints = engine.Hints{Markers: hints.Created}
	}
	if !keymap.IsRetainedKey(key) {
		b.world.requeueHints(key, hints)
	}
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

func (b *modelBucket) HeadNewest(_ context.Context, key string) (newest bucket.NewestVersion, err error) {
	err = b.serveRequest("HEAD", func() error {
		newest.IsIDKnown = true
		if history := b.histories[key]; len(history) > 0 {
			newest.ID = history[0].Version.Version
		}
		if version := b.findVersion(key, ""); version != nil {
			newest.Object = new(version.Object)
		}
		return nil
	})
	return newest, err
}

func (*modelBucket) ConfirmObject(context.Context, *bucket.Object) error { return nil }

// ReadRange returns a hash of the ETag, which stands for the bytes.
func (b *modelBucket) ReadRange(_ context.Context, source *model.ObjectRef, _ uint64, destination []byte) error {
	return b.serveRequest("GET", func() error {
		if b.isArchived(source) {
			return errArchived
		}
		digest := sha256.Sum256([]byte(trimPartCount(source.ETag)))
		copy(destination, digest[:])
		return nil
	})
}

func (b *modelBucket) isArchived(object *model.ObjectRef) bool {
	version := b.findVersion(object.Key, object.Version)
	return version != nil && version.isArchived
}

func (b *modelBucket) ScanHistory(_ context.Context, key string, visit func(*bucket.Version) bool) error {
	return b.serveRequest("HISTORY", func() error {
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
	return b.listPage(bucket.VersionsRequest{
		Prefix: query.Prefix, Delimiter: query.Delimiter, KeyMarker: marker, Limit: query.Limit,
	}, true)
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
				if prefix := query.Prefix + component + "/"; prefix != query.KeyMarker && prefix != page.NextKeyMarker &&
					reserveItem(prefix, "") {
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
	if object := upload.Snapshot.Extents.FindObject(); object != nil && b.isArchived(object) {
		return model.ObjectRef{}, errArchived
	}
	token := b.readToken(upload.Snapshot.Extents)
	etag, startCount := b.world.oracle.getETag(token), math.MaxInt
	if b.world.exportsInParts && token != "" {
		if err := b.serveRequest("CREATE", func() error { startCount = b.versionCount; return nil }); err != nil {
			return model.ObjectRef{}, err
		}
		etag = trimPartCount(etag) + "-1"
	}
	metadata := upload.UserMetadata
	if b.world.hasPermissions {
		metadata = b.world.permissions.buildMetadata(upload)
	}
	object, err := b.writeConditionally("PUT", upload.Key, upload.Condition, token, etag, metadata, startCount)
	if err == nil && !b.world.forgetsVersions {
		b.answeredUploads = append(b.answeredUploads, object)
	}
	return object, err
}

func (b *modelBucket) hasCreatedVersion(key string, version model.VersionID) bool {
	return version != bucket.NullVersion && slices.ContainsFunc(b.answeredUploads, func(object model.ObjectRef) bool {
		return object.Key == key && object.Version == version
	})
}

func (b *modelBucket) Delete(_ context.Context, key string, condition bucket.Condition) (model.VersionID, error) {
	marker, err := b.writeConditionally("DELETE", key, condition, "", "", nil, math.MaxInt)
	return marker.Version, err
}

// trimPartCount returns the part of etag that stands for the bytes.
func trimPartCount(etag string) string {
	digest, _, _ := strings.Cut(etag, "-")
	return digest
}

// writeConditionally also fails if key has gained a version since the bucket had startCount versions.
func (b *modelBucket) writeConditionally(
	name, key string, condition bucket.Condition, token, etag string, metadata map[string]string, startCount int,
) (model.ObjectRef, error) {
	var written model.ObjectRef
	apply := func() error {
		current := b.findVersion(key, "")
		isOutranked := len(b.histories[key]) > 0 && b.histories[key][0].number > startCount
		isFailed := current == nil && condition.ETag != "" || current != nil && current.ETag != condition.ETag
		if isOutranked || isFailed && (etag != "" || !b.ignoresDeleteConditions) {
			if etag == "" {
				b.recordRefusedDelete(key, condition.ETag)
			}
			return errConditionFailed
		}
		// No client of S3 can stop a late write whose condition holds again. The final state shows its repair.
		isLate := b.world.now >= condition.IssuedAt+bucket.WriteLifetime
		if !isLate {
			b.world.oracle.checkExport(key, token)
		}
		version := b.insertVersion(key, 0, token, etag, metadata)
		written, version.isLate, version.exportTime = version.ObjectRef, isLate, b.world.now
		// Only an object client's bytes lose their race window across other versions. Their exportTime is 0.
		if original := findOriginalVersion(b.histories[key][1:], token, etag); original != nil &&
			(original == current || original.exportTime == 0) {
			version.exportTime = original.exportTime
		}
		b.world.permissions.checkSecrets(isLate)
		return nil
	}
	err := b.serveRequest(name, func() error {
		if key == b.world.failingKey && b.world.now < b.world.failureEndTime {
			return errThrottled
		}
		applyLater := func() { b.world.logStep("delayed %s of %s: %v", name, key, apply()) }
		switch b.world.chooser.chooseFault(writeFaultCount, false) {
		case 1:
			if etag == "" {
				b.recordRefusedDelete(key, condition.ETag)
			}
			return errThrottled
		case 2:
			_ = apply() // the reply is lost
			return errTimeout
		case 3:
			b.delayedWrites = append(b.delayedWrites, applyLater)
			return errTimeout
		case lateWriteFault:
			b.lateWrites = append(b.lateWrites, applyLater)
			return errTimeout
		case repeatedWriteFault: // a load balancer loses the reply, and sends the request again
			if apply() == nil && etag == condition.ETag { // The second version equals an object client's copy in place.
				b.world.oracle.repeatedTokens[token] = true
			}
		}
		return apply()
	})
	if err != nil {
		return model.ObjectRef{}, err
	}
	return written, nil
}

// findOriginalVersion returns the version with token that is first in history, or that only late writes and copies with
// the bytes of etag have replaced, or nil.
func findOriginalVersion(history []*modelVersion, token, etag string) *modelVersion {
	for index, version := range history {
		wasNeverCurrent := index > 0 && version.number > history[index-1].number
		if !version.IsDeleteMarker && version.token == token {
			return version
		} else if trimPartCount(version.ETag) != trimPartCount(etag) && !version.isLate && !wasNeverCurrent {
			break
		}
	}
	return nil
}

func (b *modelBucket) recordRefusedDelete(key, etag string) {
	isAboveBase := false
	for _, version := range slices.Backward(b.histories[key]) {
		version.precedesRefusedDelete = version.precedesRefusedDelete || isAboveBase
		isAboveBase = isAboveBase || version.ETag == etag
	}
}

// appendWriteActions appends one action for each of writes, which applies and removes it.
func appendWriteActions(actions []func(), writes *[]func()) []func() {
	for index, apply := range *writes {
		actions = append(actions, func() {
			apply()
			*writes = slices.Delete(*writes, index, index+1)
		})
	}
	return actions
}

func (*modelBucket) RanksUploadsByStart() bool { return true }

func (*modelBucket) CanReorderWrites() bool { return false }

func (*modelBucket) ListsVersionsByStart() (bool, error) { return false, nil }

func (*modelBucket) IfMatchNeedsObject() bool { return true }

func (b *modelBucket) HasConditionalDelete() bool { return !b.ignoresDeleteConditions }

func (b *modelBucket) GetTime() time.Time { return time.Unix(0, int64(b.world.now+b.clockOffset)) }

func (b *modelBucket) ScanUploads(_ context.Context, visit func(key string) error) error {
	for _, key := range slices.Clone(b.uploadKeys) {
		if err := visit(key); err != nil {
			return err
		}
	}
	return nil
}
