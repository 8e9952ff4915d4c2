package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// emptyETag is the MD5 digest of no bytes.
const emptyETag = `"d41d8cd98f00b204e9800998ecf8427e"`

// resultPattern matches the root element of each XML document that the client reads.
var resultPattern = regexp.MustCompile(
	`<(\w+Result|Tagging|(Versioning|ObjectLock)Configuration|LegalHold|Retention)\b`)

// isProxyPage reports whether nothing shows that response, which has a successful status, is the store's.
// A proxy can serve a static page, with status 200 and an ETag, for every request.
func isProxyPage(request *request, response *response) bool {
	if response.httpStatus == http.StatusNoContent || response.header.Get("X-Amz-Request-Id") != "" ||
		response.header.Get("X-Amz-Version-Id") != "" {
		switch request.operation { // A page that the proxy fetches from another bucket has those ids.
		case getObject, getObjectRange:
			return false // sendRead checks the reads of objects.
		case receiveMessage, deleteMessageBatch:
			return isHTML(response.header.Get("Content-Type")) && len(response.body) > 0
		}
		return len(bytes.TrimSpace(response.body)) > 0 && !resultPattern.Match(response.body)
	}
	switch request.operation {
	case receiveMessage, deleteMessageBatch:
		return false // the feed's canary detects a queue that delivers nothing
	case uploadPart, putObjectTagging, abortUpload, deleteVersion:
		return len(response.body) > 0
	case getObjectRange:
		return !slices.Contains(request.headers, field{"if-match", quoteETag(response.header.Get("Etag"))})
	case headObject, getObject, putObject, deleteObject:
		return true
	}
	return !resultPattern.Match(response.body)
}

func isHTML(contentType string) bool { return strings.HasPrefix(contentType, "text/html") }

// isRequestedVersion reports whether actual is the id that a request named, and one that no other bucket has.
func isRequestedVersion(actual, requested model.VersionID) bool {
	return actual == requested && actual != NullVersion
}

// canBePage reports whether object, the result of a HEAD of version, is an HTML page or another version.
func canBePage(object *Object, version model.VersionID) bool {
	return !isRequestedVersion(object.Version, version) &&
		(isHTML(object.Metadata.ContentType) && object.Size > 0 || version != "" && object.Version != version)
}

// ConfirmObject fails unless a document of the store shows that object, the result of a HEAD of the current version,
// exists. The headers alone do not tell it from a page that a proxy has fetched from another bucket.
func (c *Client) ConfirmObject(ctx context.Context, object *Object) error {
	if object.Version != NullVersion {
		if _, err := c.GetTags(ctx, object.Key, object.Version); err == nil {
			return nil
		}
	}
	return c.confirmByListing(ctx, object, "")
}

// confirmByListing fails unless a listing has object, the result of a HEAD of version.
func (c *Client) confirmByListing(ctx context.Context, object *Object, version model.VersionID) error {
	capabilities, _ := c.GetCapabilities()
	// Some stores list no versions of a marker.
	if object.Refusal != nil || c.isMarkerKey(object.Key) && (object.Size == 0 || !capabilities.FlatKeys) {
		return nil
	}
	isListed := false
	err := c.ScanHistory(ctx, object.Key, func(candidate *Version) bool {
		isListed = IsSameVersion(&candidate.ObjectRef, &object.ObjectRef)
		return !isListed
	})
	if err != nil || isListed {
		return err
	}
	if !capabilities.ListsBelowObjects { // The store has answered, but can omit the key.
		if repeated, err := c.sendHead(ctx, object.Key, version); err == nil && repeated.ObjectRef == object.ObjectRef {
			return nil
		}
	}
	return status.Errorf(status.Unavailable,
		"HEAD can describe a page of a proxy: key %q has no listed version %q with ETag %s", object.Key,
		object.Version, object.ETag)
}

// sendRead sends read, and fails if the response is a page that has neither the version id nor the ETag of source.
func (c *Client) sendRead(ctx context.Context, read *request, source *model.ObjectRef) (*response, error) {
	response, err := c.store.send(ctx, read)
	if err != nil || isRequestedVersion(getVersionID(response.header), source.Version) {
		return response, err
	}
	if etag := quoteETag(strings.TrimPrefix(response.header.Get("Etag"), "W/")); source.ETag != "" &&
		etag != source.ETag && (etag != "" || isHTML(response.header.Get("Content-Type"))) {
		return nil, newTransportError(read, true,
			fmt.Errorf("the response is a page with ETag %s, expected %s", etag, source.ETag))
	}
	return response, nil
}

func newProxyPageError(request *request, response *response) *Error {
	failure := newTransportError(request, true,
		errors.New("the response is a web page, or has no request id, version id or S3 document"))
	failure.HTTPStatus, failure.isFromProxy, failure.pageHeader = response.httpStatus, true, response.header
	return failure
}

// checkHeadResponse fails if response names a version but lacks a header that describes it, which a proxy can omit. A
// listing then supplies it.
func checkHeadResponse(request *request, response *response) error {
	for _, name := range []string{"Content-Length", "Etag", "Last-Modified"} {
		if response.header.Get(name) == "" && response.header.Get("X-Amz-Version-Id") != "" {
			failure := newTransportError(request, true, fmt.Errorf("the response has no %s header", name))
			failure.HTTPStatus, failure.isFromProxy, failure.pageHeader = response.httpStatus, true, response.header
			return failure
		}
	}
	return nil
}

// decodeListedObject returns the object that a suspected proxy page describes, if the listing has it too, or nil.
// Without request ids, the HEAD of an unversioned object looks like such a page.
func decodeListedObject(headErr error, listed *Version) *Object {
	failure, isFailure := errors.AsType[*Error](headErr)
	if !isFailure || failure.pageHeader == nil {
		return nil
	}
	object := decodeObject(listed.Key, failure.pageHeader)
	if failure.pageHeader.Get("Content-Length") == "" {
		object.Size = listed.Size
	}
	if object.ETag == "" && isRequestedVersion(object.Version, listed.Version) {
		object.ETag = listed.ETag
	}
	if object.LastModified.IsZero() {
		object.LastModified = listed.LastModified
	}
	if object.ObjectRef == listed.ObjectRef {
		return object
	}
	return nil
}

// completeObject gives object, the result of a HEAD without a length, that of its listed version. checkHeadResponse
// covers only named versions.
func (c *Client) completeObject(ctx context.Context, object *Object) error {
	isListed := false
	err := c.ScanHistory(ctx, object.Key, func(candidate *Version) bool {
		if isListed = IsSameVersion(&candidate.ObjectRef, &object.ObjectRef); isListed {
			object.Size = candidate.Size
		}
		return !isListed
	})
	if err != nil || isListed || c.isMarkerKey(object.Key) { // Some stores list no versions of a marker.
		return err
	}
	return status.Errorf(status.Unavailable,
		"the response to the HEAD of key %q has no Content-Length header, and no listing has its version %q", object.Key,
		object.Version)
}
