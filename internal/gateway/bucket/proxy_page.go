package bucket

import (
	"errors"
	"net/http"
	"regexp"
	"slices"
)

// resultPattern matches the root element of each XML document that the client reads.
var resultPattern = regexp.MustCompile(`<(\w+Result|Tagging|VersioningConfiguration)\b`)

// isProxyPage reports whether nothing shows that response, which has a successful status, is the store's.
// A proxy can serve a static page, with status 200 and an ETag, for every request.
func isProxyPage(request *request, response *response) bool {
	if response.httpStatus == http.StatusNoContent || response.header.Get("X-Amz-Request-Id") != "" || response.header.Get("X-Amz-Version-Id") != "" {
		return false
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

func newProxyPageError(request *request, response *response) *Error {
	failure := newTransportError(request, true, errors.New("the response has no request id, version id or S3 document"))
	failure.HTTPStatus, failure.isFromProxy, failure.pageHeader = response.httpStatus, true, response.header
	return failure
}

// decodeListedObject returns the object that a suspected proxy page describes, if the listing has it too, or nil.
// Without request ids, the HEAD of an unversioned object looks like such a page.
func decodeListedObject(headErr error, listed *Version) *Object {
	failure, isFailure := errors.AsType[*Error](headErr)
	if !isFailure || failure.pageHeader == nil {
		return nil
	}
	if object := decodeObject(listed.Key, failure.pageHeader); object.ObjectRef == listed.ObjectRef {
		return object
	}
	return nil
}
