package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	probePrefix             = ReservedPrefix + "probe/"
	versioningCheckInterval = 10 * time.Second
	maxTestAttemptCount     = 20
	// mismatchedETag is well formed and belongs to no probe object.
	mismatchedETag = `"00000000000000000000000000000000"`
)

// Capabilities lists the behaviours of Amazon S3 that another store can lack. A conditional PutObject is required.
type Capabilities struct {
	ConditionalCopy        bool
	ConditionalComplete    bool
	ConditionalDelete      bool
	ConditionalBatchDelete bool
	// IfMatchNeedsObject means that If-Match fails on a key without a current object.
	IfMatchNeedsObject bool
	// HeadCountsTags means that Object.TagCount is reliable.
	HeadCountsTags bool
	// FlatKeys is false for a store that keeps directories of its own, and reports them as objects
	// or as the common prefixes of no key.
	FlatKeys bool
	// UploadsRankByStart means that a multipart upload never becomes current over a write that followed its start.
	UploadsRankByStart bool
	// CopiesEncryptedParts means that UploadPartCopy gives the right bytes with server-side encryption.
	CopiesEncryptedParts bool
	// LiteralKeys is false for a store that takes a key for a path, with a backslash as a separator.
	LiteralKeys bool
	// LiteralMarkers is false for a store that takes a key with markerSuffix for a directory marker.
	LiteralMarkers bool
	// DeletesMarkers means that DeleteObject removes a directory marker.
	DeletesMarkers bool
	// ListsBelowObjects means that listings have the key "a/b" even if the key "a" has a version.
	ListsBelowObjects bool
	// CopiesGzipBodies means that server-side copies give the right bytes of a gzip body with a text type.
	CopiesGzipBodies bool
	// OrderedListings means that a page has every key up to its last one; see ordered_listing.go.
	OrderedListings bool
	// UntaggedKeyMarkers means that NextKeyMarker is a key; see cache_tag.go.
	UntaggedKeyMarkers bool
}

// allCapabilities are those of Amazon S3, which a Client without Config.RequireProbe assumes.
var allCapabilities = Capabilities{
	true, true, true, true, true, true, true, true, true, true, true, true, true, true, true, true,
}

// GetCapabilities returns the result of Probe. While a required probe is outstanding or versioning is
// suspended, it and every write also return status.Unavailable.
func (c *Client) GetCapabilities() (Capabilities, error) {
	capabilities := c.capabilities.Load()
	switch {
	case capabilities == nil:
		return Capabilities{}, status.Errorf(status.Unavailable, "bucket %q has not been probed yet", c.config.Bucket)
	case c.isUnversioned.Load():
		return *capabilities, status.Errorf(status.Unavailable, "versioning of bucket %q is suspended", c.config.Bucket)
	}
	return *capabilities, nil
}

// RanksUploadsByStart returns Capabilities.UploadsRankByStart, or false before the probe.
func (c *Client) RanksUploadsByStart() bool {
	capabilities, _ := c.GetCapabilities()
	return capabilities.UploadsRankByStart
}

// IfMatchNeedsObject returns Capabilities.IfMatchNeedsObject, or false before the probe.
func (c *Client) IfMatchNeedsObject() bool {
	capabilities, _ := c.GetCapabilities()
	return capabilities.IfMatchNeedsObject
}

// ListsVersionsByStart reports whether the store lists the versions of a key by the start of their writes, although
// their end decides which is current. It fails while the probe is outstanding.
func (c *Client) ListsVersionsByStart() (bool, error) {
	if capabilities := c.capabilities.Load(); capabilities != nil {
		return !capabilities.OrderedListings, nil
	}
	_, err := c.GetCapabilities()
	return false, err
}

// CanReorderWrites reports whether a PUT can rank below a write that ended before it, as on MinIO. No test
// shows that reliably, so it is assumed of each store that differs from Amazon S3 in any capability.
func (c *Client) CanReorderWrites() bool {
	capabilities, _ := c.GetCapabilities()
	return capabilities != allCapabilities
}

// Probe verifies that the bucket is versioned, and tests each condition on a scratch key, because
// some stores ignore conditions silently. It returns
// status.Unsupported for a bucket that cannot be served safely; other errors may be transient.
func (c *Client) Probe(ctx context.Context) error {
	if err := c.CheckVersioning(ctx); err != nil {
		return err
	}
	p := &prober{
		client: &Client{config: c.config, store: c.store, bucketPath: c.bucketPath},
		key:    probePrefix + rand.Text() + "/object",
	}
	p.client.capabilities.Store(&allCapabilities)
	defer p.removeVersions(ctx, p.key)
	defer p.removeVersions(ctx, p.getMarkerKey())
	found, err := p.findCapabilities(ctx)
	if status.Is(err, status.PermissionDenied) && !c.store.signer.avoidsQuery.Swap(true) {
		found, err = p.findCapabilities(ctx)
		c.store.signer.avoidsQuery.Store(err == nil)
	}
	if isRefused(err) {
		return status.Errorf(status.Unsupported, "bucket %q refuses a request that the gateway needs: %v; "+
			"check the gateway's permissions, "+
			"and set --sse and --sse-kms-key-id if the bucket policy requires encryption headers", c.config.Bucket, err)
	} else if err != nil {
		return fmt.Errorf("probe bucket %q: %w", c.config.Bucket, err)
	}
	_, err = retryTest(ctx, func() (bool, error) { return true, c.probeObjectLock(ctx, p) })
	if err != nil {
		return err
	}
	c.defaultKMSKey.Store(&p.defaultKMSKey)
	c.namesDeleteMarkers.Store(p.client.namesDeleteMarkers.Load())
	c.storeCapabilities(found)
	c.capabilities.Store(&found)
	if found != allCapabilities {
		slog.Warn("the store lacks some features of Amazon S3; using safe equivalents",
			"capabilities", fmt.Sprintf("%+v", found))
	}
	return nil
}

func (p *prober) findCapabilities(ctx context.Context) (found Capabilities, err error) {
	var conditionalPut bool
	writeConditions := []Condition{{ETag: mismatchedETag}, {}}
	for _, test := range []struct {
		result   *bool
		write    probeWrite
		failures []Condition
	}{
		{&conditionalPut, p.putObject, writeConditions},
		{&found.ConditionalCopy, p.copyObject, writeConditions},
		{&found.ConditionalComplete, p.completeUpload, writeConditions},
		{&found.ConditionalDelete, p.deleteObject, writeConditions[:1]},
		{&found.ConditionalBatchDelete, p.deleteObjects, writeConditions[:1]},
		{&found.IfMatchNeedsObject, p.putOverDeleteMarker, writeConditions[:1]},
	} {
		if *test.result, err = retryTest(ctx, func() (bool, error) {
			return p.isEnforced(ctx, test.write, test.failures)
		}); err != nil {
			return found, err
		}
		if !conditionalPut {
			return found, status.Errorf(status.Unsupported,
				"the store does not enforce If-Match and If-None-Match on PutObject, "+
					"so an export could overwrite an object client's write")
		}
	}
	for result, test := range map[*bool]func(context.Context) (bool, error){
		&found.HeadCountsTags: p.isTagCountReported, &found.FlatKeys: p.hasFlatKeys,
		&found.UploadsRankByStart: p.ranksUploadsByStart,
		&found.LiteralKeys:        p.hasLiteralKeys, &found.OrderedListings: p.hasOrderedListings,
		&found.UntaggedKeyMarkers: p.hasUntaggedKeyMarkers,
	} {
		if *result, err = retryTest(ctx, func() (bool, error) { return test(ctx) }); err != nil {
			return found, err
		}
	}
	if !found.OrderedListings {
		if err := p.checkAtomicConditions(ctx); err != nil {
			return found, err
		}
	}
	if _, err = retryTest(ctx, func() (bool, error) { return true, p.testMarkers(ctx, &found) }); err != nil {
		return found, err
	}
	if found.ListsBelowObjects = found.FlatKeys; !found.FlatKeys {
		if found.ListsBelowObjects, err = retryTest(ctx, func() (bool, error) {
			return p.listsBelowObjects(ctx)
		}); err != nil {
			return found, err
		}
	}
	for result, test := range map[*bool]func(context.Context) (bool, error){
		&found.CopiesEncryptedParts: p.copiesEncryptedParts, &found.CopiesGzipBodies: p.copiesGzipBodies,
	} {
		if *result, err = p.runCopyTest(ctx, test); err != nil {
			return found, err
		}
	}
	return found, nil
}

// MonitorVersioning calls CheckVersioning, and checks for Object Lock, periodically until ctx ends.
func (c *Client) MonitorVersioning(ctx context.Context) {
	for clock.Sleep(ctx, versioningCheckInterval) == nil {
		if err := c.CheckVersioning(ctx); status.Is(err, status.Unsupported) {
			slog.Error("saves and exports are stopped until versioning is enabled again", "error", err)
		}
		c.detectObjectLock(ctx)
	}
}

// CheckVersioning returns status.Unsupported unless versioning is enabled, and then refuses writes
// until a later call finds it enabled.
func (c *Client) CheckVersioning(ctx context.Context) error {
	request := c.newBucketRequest(getBucketVersioning, c.config.Bucket)
	request.addSubresource("versioning")
	var result struct {
		Status string
		// ExcludedPrefixes is an extension of MinIO. Each is a pattern with the wildcards * and ?.
		ExcludedPrefixes []string `xml:"ExcludedPrefixes>Prefix"`
	}
	if _, err := c.store.sendForXML(ctx, request, &result); err != nil {
		return err
	}
	excludedIndex := slices.IndexFunc(result.ExcludedPrefixes, func(pattern string) bool {
		literal := pattern[:strings.IndexAny(pattern+"*", "*?")]
		return strings.HasPrefix(literal, c.config.Prefix) || strings.HasPrefix(c.config.Prefix, literal)
	})
	c.isUnversioned.Store(result.Status != "Enabled" || excludedIndex >= 0)
	if excludedIndex >= 0 {
		return status.Errorf(status.Unsupported,
			"bucket %q excludes %q from versioning, so an export could destroy an object: remove that exclusion, "+
				"or serve another --prefix",
			c.config.Bucket, result.ExcludedPrefixes[excludedIndex])
	}
	if result.Status != "Enabled" {
		return status.Errorf(status.Unsupported,
			"bucket %q has versioning status %q, expected \"Enabled\": snapshot reads and conflict copies need old versions",
			c.config.Bucket, result.Status)
	}
	return nil
}

// retryTest repeats one test after a transient failure, so that the probe finishes on a store that
// fails a share of all requests.
func retryTest(ctx context.Context, test func() (bool, error)) (bool, error) {
	for attempt := 1; ; attempt++ {
		result, err := test()
		if !IsTransient(err) || attempt == maxTestAttemptCount || clock.Sleep(ctx, firstRetryDelay) != nil {
			return result, err
		}
	}
}

var errProbeObjectChanged = status.Errorf(status.Unavailable,
	"a delayed request of an earlier attempt changed the probe object")

type prober struct {
	client *Client
	key    string
	// defaultKMSKey is that of a write that inherits none.
	defaultKMSKey string
}

// probeWrite replaces or deletes current under condition.
type probeWrite func(ctx context.Context, current *model.ObjectRef, condition Condition) error

// replaceObject writes new bytes to the scratch key. It adds a condition only if the bucket policy
// requires one, because the store's conditions are still untested.
func (p *prober) replaceObject(ctx context.Context, metadata *Metadata) (model.ObjectRef, error) {
	return p.replaceBody(ctx, metadata, []byte(rand.Text()))
}

func (p *prober) replaceBody(ctx context.Context, metadata *Metadata, body []byte) (model.ObjectRef, error) {
	written, err := p.client.Put(ctx, p.key, metadata, Condition{Unconditional: true}, body)
	if !status.Is(err, status.PermissionDenied) {
		return written, err
	}
	var condition Condition
	if current, err := p.client.Head(ctx, p.key, ""); err == nil {
		condition.ETag = current.ETag
	}
	if written, err = p.client.Put(ctx, p.key, metadata, condition, body); status.Is(err, status.Stale) {
		err = errProbeObjectChanged
	}
	return written, err
}

// isEnforced reports whether write has no effect under each of failures, and succeeds under a condition that holds.
func (p *prober) isEnforced(ctx context.Context, write probeWrite, failures []Condition) (bool, error) {
	current, err := p.replaceObject(ctx, nil)
	if err != nil {
		return false, err
	}
	for _, condition := range failures {
		if err := write(ctx, &current, condition); !status.Is(err, status.Stale) {
			return false, ignoreRefusal(err)
		}
	}
	err = write(ctx, &current, Condition{ETag: current.ETag})
	if failure, isFailure := errors.AsType[*Error](err); isFailure && failure.HTTPStatus == http.StatusConflict {
		return false, status.Errorf(status.Unavailable, "the store did not evaluate the condition: %v", err)
	}
	if status.Is(err, status.Stale) {
		if object, headErr := p.client.Head(ctx, p.key, ""); headErr != nil || object.Version != current.Version {
			return false, errProbeObjectChanged
		}
	}
	return err == nil, ignoreRefusal(err)
}

// isTagCountReported is also true of a store without tags, whose count of 0 is right.
func (p *prober) isTagCountReported(ctx context.Context) (bool, error) {
	if _, err := p.replaceObject(ctx, &Metadata{Tags: "probe=1"}); err != nil {
		return true, ignoreRefusal(err)
	}
	object, err := p.client.Head(ctx, p.key, "")
	return err == nil && object.TagCount > 0, err
}

func (p *prober) hasFlatKeys(ctx context.Context) (bool, error) {
	_, err := p.client.Head(ctx, path.Dir(p.key), "")
	if !status.Is(err, status.NotFound) {
		return false, err
	}
	if err := p.deleteObject(ctx, nil, Condition{Unconditional: true}); err != nil {
		return false, err
	}
	page, err := p.client.List(ctx, ListRequest{Prefix: path.Dir(p.key), Delimiter: "/"})
	return err == nil && len(page.Prefixes) == 0, err
}

// ignoreRefusal keeps the errors that say nothing about a capability.
func ignoreRefusal(err error) error {
	switch status.GetCode(err) {
	case status.Unsupported, status.InvalidArgument, status.Stale:
		return nil
	}
	return err
}

func (p *prober) putObject(ctx context.Context, _ *model.ObjectRef, condition Condition) error {
	_, err := p.client.Put(ctx, p.key, nil, condition, []byte(rand.Text()))
	return err
}

func (p *prober) putOverDeleteMarker(ctx context.Context, current *model.ObjectRef, condition Condition) error {
	if condition.ETag == current.ETag {
		return nil // putObject has covered the condition that holds
	}
	if err := p.deleteObject(ctx, current, Condition{Unconditional: true}); err != nil {
		return err
	}
	_, _ = p.client.HeadNewest(ctx, p.key) // After an error, the client learns from a later request.
	return p.putObject(ctx, current, condition)
}

func (p *prober) copyObject(ctx context.Context, current *model.ObjectRef, condition Condition) error {
	_, err := p.client.Copy(ctx, p.key, current, &Metadata{ContentType: "text/plain"}, condition)
	return err
}

// ranksUploadsByStart is false if the bucket policy refuses the unconditional upload that the test needs.
func (p *prober) ranksUploadsByStart(ctx context.Context) (bool, error) {
	var later model.ObjectRef
	err := p.uploadObject(ctx, Condition{Unconditional: true}, func() (err error) {
		later, err = p.replaceObject(ctx, nil)
		return err
	})
	if IsTransient(err) {
		return false, err
	}
	current, headErr := p.client.Head(ctx, p.key, "")
	if headErr == nil {
		p.defaultKMSKey = current.Metadata.Headers[kmsKeyHeader]
	}
	return err == nil && headErr == nil && current.Version == later.Version, headErr
}

func (p *prober) completeUpload(ctx context.Context, _ *model.ObjectRef, condition Condition) error {
	return p.uploadObject(ctx, condition, func() error { return nil })
}

func (p *prober) uploadObject(ctx context.Context, condition Condition, beforeCompletion func() error) error {
	upload, err := p.client.CreateUpload(ctx, p.key, nil)
	if err != nil {
		return err
	}
	part, err := upload.PutPart(ctx, 1, []byte(rand.Text()))
	if err == nil {
		err = beforeCompletion()
	}
	if err == nil {
		_, err = upload.Complete(ctx, []Part{part}, condition)
	}
	if err != nil {
		_ = upload.Abort(ctx) // the bucket's lifecycle rule removes what is left
	}
	return err
}

func (p *prober) deleteObject(ctx context.Context, _ *model.ObjectRef, condition Condition) error {
	_, err := p.client.Delete(ctx, p.key, condition)
	return err
}

func (p *prober) deleteObjects(ctx context.Context, _ *model.ObjectRef, condition Condition) error {
	results, err := p.client.DeleteObjects(ctx, []Deletion{{p.key, condition.ETag}}, 0)
	if err != nil {
		return err
	}
	return results[0].Err
}

// removeVersions deletes a scratch key. Without permission to delete versions it leaves a delete marker.
func (p *prober) removeVersions(ctx context.Context, key string) {
	var versions []model.VersionID
	err := p.client.ScanHistory(ctx, key, func(version *Version) bool {
		versions = append(versions, version.Version)
		return true
	})
	for index := len(versions) - 1; index >= 0 && err == nil; index-- {
		err = p.client.removeVersion(ctx, key, versions[index])
	}
	if err != nil {
		slog.Info("the probe object's versions remain in the bucket", "key", key, "error", err)
	}
}
