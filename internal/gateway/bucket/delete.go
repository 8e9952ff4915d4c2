package bucket

import (
	"context"
	"crypto/md5"
	"encoding/xml"
	"errors"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// MaxDeletionCount is the most keys of one DeleteObjects call.
	MaxDeletionCount = 1000

	singleDeleteConcurrency = 64
)

// Deletion is one key of DeleteObjects. An empty ETag deletes unconditionally.
type Deletion struct {
	Key  string
	ETag string `xml:",omitempty"`
}

func (d Deletion) makeCondition(issuedAt time.Duration) Condition {
	return Condition{ETag: d.ETag, Unconditional: d.ETag == "", IssuedAt: issuedAt}
}

// DeleteResult is the result that Delete would have returned for one Deletion.
type DeleteResult struct {
	Marker model.VersionID
	Err    error
}

// Delete adds a delete marker to key and returns its version id. It returns status.Stale if the
// current object is absent or has another ETag.
func (c *Client) Delete(ctx context.Context, key string, condition Condition) (model.VersionID, error) {
	capabilities, err := c.GetCapabilities()
	if err == nil && c.isMarkerKey(key) {
		err = c.CheckMarkerDelete()
	}
	if err != nil {
		return "", err
	}
	if !condition.Unconditional {
		if condition.ETag == "" {
			return "", status.Errorf(status.InvalidArgument, "conditional delete of %q has no ETag", key)
		}
		if !capabilities.ConditionalDelete {
			return c.deleteAndVerify(ctx, key, condition)
		}
	}
	if err := c.recordMarker(ctx, key, nil, condition); err != nil {
		return "", err
	}
	request := c.newRequest(deleteObject, key)
	c.requireOwnership(request, condition)
	request.addCondition(condition)
	response, err := c.store.send(ctx, request)
	if err != nil {
		return c.retryUnreadableDelete(ctx, key, condition, err)
	}
	return getVersionID(response.header), nil
}

// retryUnreadableDelete follows a delete that failed with deleteErr. Amazon S3 refuses a condition on an
// object that the caller may not read, so such an object is deleted as on a store without that condition.
func (c *Client) retryUnreadableDelete(
	ctx context.Context, key string, condition Condition, deleteErr error,
) (model.VersionID, error) {
	if condition.Unconditional || !status.Is(deleteErr, status.PermissionDenied) {
		return "", deleteErr
	}
	if current, err := c.Head(ctx, key, ""); err != nil || current.Refusal == nil {
		return "", deleteErr
	}
	return c.deleteAndVerify(ctx, key, condition)
}

// deleteAndVerify is the equivalent of a conditional delete on a store that ignores the condition.
// It compares before the delete, and removes its own marker if a write arrived in between. No
// version is lost, but object clients can see the key as absent for that moment.
func (c *Client) deleteAndVerify(ctx context.Context, key string, condition Condition) (model.VersionID, error) {
	stale := status.Errorf(status.Stale, "delete %q: the current object does not have ETag %s", key, condition.ETag)
	current, err := c.Head(ctx, key, "")
	if status.Is(err, status.NotFound) || (err == nil && current.ETag != condition.ETag) {
		return "", stale
	} else if err != nil {
		return "", err
	}
	marker, err := c.Delete(ctx, key, Condition{Unconditional: true, IssuedAt: condition.IssuedAt})
	if err != nil {
		return "", err
	}
	isBelowMarker, hasShadowedVersion := false, false
	err = c.ScanHistory(ctx, key, func(version *Version) bool {
		if isBelowMarker {
			hasShadowedVersion = !version.IsDeleteMarker && version.ETag != condition.ETag
			return false
		}
		isBelowMarker = version.Version == marker
		return true
	})
	if err == nil && hasShadowedVersion && c.removeVersion(ctx, key, marker) == nil {
		return "", stale
	}
	return marker, nil // After a failure, the audit of a hidden version's event restores it.
}

// HasConditionalDelete returns Capabilities.ConditionalDelete, or false before the probe.
func (c *Client) HasConditionalDelete() bool {
	capabilities, _ := c.GetCapabilities()
	return capabilities.ConditionalDelete
}

// RemoveReservedVersion permanently deletes a version of a key under ReservedPrefix.
func (c *Client) RemoveReservedVersion(ctx context.Context, key string, version model.VersionID) error {
	if !strings.HasPrefix(key, ReservedPrefix) {
		return status.Errorf(status.InvalidArgument, "key %q is not under %s", key, ReservedPrefix)
	}
	return c.removeVersion(ctx, key, version)
}

// removeVersion is permanent. It is used only on reserved keys and on the gateway's own delete markers.
func (c *Client) removeVersion(ctx context.Context, key string, version model.VersionID) error {
	request := c.newRequest(deleteVersion, key)
	request.addQuery("versionId", string(version))
	_, err := c.store.send(ctx, request)
	return err
}

// DeleteObjects deletes up to MaxDeletionCount distinct keys, and returns a result for each. An error
// applies to all of them. issuedAt is as in Condition.
func (c *Client) DeleteObjects(
	ctx context.Context, deletions []Deletion, issuedAt time.Duration,
) ([]DeleteResult, error) {
	capabilities, err := c.GetCapabilities()
	if err != nil {
		return nil, err
	}
	results := make([]DeleteResult, len(deletions))
	var batch []Deletion
	var singleIndexes []int
	batchResults := make(map[string]*DeleteResult, len(deletions))
	for index, deletion := range deletions {
		isRefused := c.isMarkerKey(deletion.Key) && !capabilities.DeletesMarkers ||
			c.checkLiteralKey(deleteObject, deletion.Key) != nil
		if key := c.config.Prefix + deletion.Key; capabilities.ConditionalBatchDelete && isXMLSafe(key) && !isRefused {
			batch = append(batch, Deletion{key, deletion.ETag})
			batchResults[key] = &results[index]
		} else {
			singleIndexes = append(singleIndexes, index)
		}
	}
	if len(batch) > 0 {
		if err := c.deleteBatch(ctx, batch, issuedAt, batchResults); err != nil {
			return nil, err
		}
	}
	var group errgroup.Group
	group.SetLimit(singleDeleteConcurrency)
	for index, deletion := range deletions {
		if result := &results[index]; result.Err != nil {
			group.Go(func() error {
				condition := deletion.makeCondition(issuedAt)
				result.Marker, result.Err = c.retryUnreadableDelete(ctx, deletion.Key, condition, result.Err)
				return nil
			})
		}
	}
	for _, index := range singleIndexes {
		group.Go(func() error {
			deletion := deletions[index]
			results[index].Marker, results[index].Err = c.Delete(ctx, deletion.Key, deletion.makeCondition(issuedAt))
			return nil
		})
	}
	return results, group.Wait()
}

// isXMLSafe reports whether key survives XML 1.0, which cannot carry most control characters.
func isXMLSafe(key string) bool {
	return !strings.ContainsFunc(key, func(character rune) bool {
		return character < ' ' || character == 0xfffe || character == 0xffff
	})
}

// deleteBatch sends one DeleteObjects request. The keys of batch and results include the prefix.
func (c *Client) deleteBatch(
	ctx context.Context, batch []Deletion, issuedAt time.Duration, results map[string]*DeleteResult,
) error {
	body, err := xml.Marshal(struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ Delete"`
		Object  []Deletion
	}{Object: batch})
	if err != nil {
		return err
	}
	request := c.newBucketRequest(deleteObjects, batch[0].Key)
	request.addSubresource("delete")
	request.body = [][]byte{body}
	c.requireOwnership(request, Condition{IssuedAt: issuedAt})
	request.addChecksum("content-md5", md5.New())
	var document struct {
		Deleted []struct {
			Key    string
			Marker model.VersionID `xml:"DeleteMarkerVersionId"`
		}
		Error []struct{ Key, Code, Message string }
	}
	if _, err := c.store.sendForXML(ctx, request, &document); err != nil {
		return err
	}
	setResult := func(key string, value DeleteResult) {
		if result := results[key]; result != nil {
			*result = value
			delete(results, key)
		}
	}
	for _, deleted := range document.Deleted {
		setResult(deleted.Key, DeleteResult{Marker: deleted.Marker})
	}
	for _, failure := range document.Error {
		request.subject = failure.Key
		setResult(failure.Key, DeleteResult{
			Err: newServiceError(request, http.StatusOK, errorDocument{failure.Code, failure.Message}),
		})
	}
	for key, result := range results {
		request.subject = key
		result.Err = newTransportError(request, true, errors.New("the response omits this key"))
	}
	return nil
}
