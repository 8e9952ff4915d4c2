package bucket

import (
	"context"
	"crypto/rand"
	"net/http"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	legalHoldHeader     = "x-amz-object-lock-legal-hold"
	retentionModeHeader = "x-amz-object-lock-mode"
	retainUntilHeader   = "x-amz-object-lock-retain-until-date"
)

var (
	getObjectLockConfiguration = newRetriedOperation("GetObjectLockConfiguration", http.MethodGet, status.NotFound)
	getObjectLegalHold         = newRetriedOperation("GetObjectLegalHold", http.MethodGet, status.NotFound)
	getObjectRetention         = newRetriedOperation("GetObjectRetention", http.MethodGet, status.NotFound)
)

// ObjectLock is the protection of one version. The zero value means none.
type ObjectLock struct {
	HasLegalHold bool
	// RetentionMode is "GOVERNANCE", "COMPLIANCE" or "". RetainUntil is the date as the store has formatted it.
	RetentionMode, RetainUntil string
}

func decodeObjectLock(header headerList) ObjectLock {
	hasLegalHold := header.Get(legalHoldHeader) == "ON"
	return ObjectLock{hasLegalHold, header.Get(retentionModeHeader), header.Get(retainUntilHeader)}
}

// addObjectLock omits a retention that has ended, which the store would refuse.
func (c *Client) addObjectLock(r *request, lock ObjectLock) {
	if lock.HasLegalHold {
		r.addHeader(legalHoldHeader, "ON")
	}
	if lock.RetentionMode == "" {
		return
	}
	retainUntil, err := time.Parse(time.RFC3339, lock.RetainUntil)
	if err != nil || retainUntil.After(c.GetTime()) { // The store judges a date in another format.
		r.addHeader(retentionModeHeader, lock.RetentionMode)
		r.addHeader(retainUntilHeader, lock.RetainUntil)
	}
}

// ConfirmObjectLock returns the lock of version, for which a HEAD has reported lock. A HEAD omits what its caller
// may not read, so on a bucket with Object Lock each absent part costs a request, which fails in that case.
func (c *Client) ConfirmObjectLock(ctx context.Context, version *model.ObjectRef, lock ObjectLock) (ObjectLock, error) {
	if !c.hasObjectLock.Load() || c.isMarkerKey(version.Key) && version.Version == NullVersion {
		return lock, nil
	}
	if !lock.HasLegalHold {
		var legalHold struct{ Status string }
		err := c.readLockSetting(ctx, c.newRequest(getObjectLegalHold, version.Key), "legal-hold", version, &legalHold)
		if err != nil {
			return lock, err
		}
		lock.HasLegalHold = legalHold.Status == "ON"
	}
	if lock.RetentionMode != "" {
		return lock, nil
	}
	var retention struct{ Mode, RetainUntilDate string }
	err := c.readLockSetting(ctx, c.newRequest(getObjectRetention, version.Key), "retention", version, &retention)
	lock.RetentionMode, lock.RetainUntil = retention.Mode, retention.RetainUntilDate
	return lock, err
}

// readLockSetting leaves result unchanged if version has no such setting, which stores report with 400 or 404.
func (c *Client) readLockSetting(
	ctx context.Context, request *request, subresource string, version *model.ObjectRef, result any,
) error {
	request.addSubresource(subresource)
	request.addQuery("versionId", string(version.Version))
	_, err := c.store.sendForXML(ctx, request, result)
	if status.Is(err, status.NotFound) {
		return nil
	}
	return ignoreRefusal(err)
}

// probeObjectLock returns status.Unsupported unless the bucket lacks Object Lock, or the gateway may read and set it.
func (c *Client) probeObjectLock(ctx context.Context, p *prober) error {
	isEnabled, err := c.isObjectLockEnabled(ctx)
	if status.Is(err, status.PermissionDenied) {
		return status.Errorf(status.Unsupported, "the gateway needs s3:GetBucketObjectLockConfiguration "+
			"on bucket %q, to know whether a rename must carry a legal hold or retention: %v", c.config.Bucket, err)
	}
	if err != nil || !isEnabled {
		return err
	}
	c.hasObjectLock.Store(true)
	err = p.testObjectLockPermissions(ctx)
	if status.Is(err, status.PermissionDenied) {
		return status.Errorf(status.Unsupported, "bucket %q has Object Lock, so the gateway needs "+
			"s3:GetObjectLegalHold, s3:GetObjectRetention, s3:PutObjectLegalHold and s3:PutObjectRetention: %v",
			c.config.Bucket, err)
	}
	return err
}

// isObjectLockEnabled is false for a store that does not know the request.
func (c *Client) isObjectLockEnabled(ctx context.Context) (bool, error) {
	request := c.newBucketRequest(getObjectLockConfiguration, c.config.Bucket)
	request.addSubresource("object-lock")
	var result struct{ ObjectLockEnabled string }
	_, err := c.store.sendForXML(ctx, request, &result)
	if status.Is(err, status.NotFound) {
		return false, nil
	}
	return result.ObjectLockEnabled == "Enabled", ignoreRefusal(err)
}

// testObjectLockPermissions locks nothing: the condition of its write fails, which the store checks after the policy.
func (p *prober) testObjectLockPermissions(ctx context.Context) error {
	p.client.hasObjectLock.Store(true)
	written, err := p.replaceObject(ctx, nil)
	if err == nil {
		_, err = p.client.ConfirmObjectLock(ctx, &written, ObjectLock{})
	}
	if err != nil {
		return err
	}
	lock := ObjectLock{true, "GOVERNANCE", p.client.GetTime().Add(time.Minute).UTC().Format(time.RFC3339)}
	_, err = p.client.Put(ctx, p.key, &Metadata{Lock: lock}, Condition{ETag: mismatchedETag}, []byte(rand.Text()))
	return ignoreRefusal(err)
}

// detectObjectLock covers a bucket that gets Object Lock while the gateway runs. Nothing can disable it again.
func (c *Client) detectObjectLock(ctx context.Context) {
	if c.hasObjectLock.Load() {
		return
	}
	isEnabled, _ := c.isObjectLockEnabled(ctx) // The next call repeats a failed check.
	c.hasObjectLock.Store(isEnabled)
}
