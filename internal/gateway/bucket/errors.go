package bucket

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/tidwall/gjson"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// Error is a failed request. status.GetCode classifies it:
//
//	NotFound          the key or version does not exist, or is a delete marker
//	Stale             the Condition of a write did not hold
//	DataLoss          the version that was to be read or copied no longer exists
//	Archived          the object must be restored first
//	Overloaded        the store throttled the request
//	Unavailable       no answer from the store itself, a server error, a redirect or an expired signature
//	PermissionDenied  the store rejected the credentials, the policy forbids the call, or the KMS key is unusable
//	Unsupported       the store cannot do the operation safely
//	InvalidArgument   any other refusal
type Error struct {
	// Subject is the key or the prefix of the request.
	Subject string
	// HTTPStatus is 0 if no response arrived.
	HTTPStatus int
	// ServiceCode is the store's name of the error, such as "NoSuchKey".
	ServiceCode string

	// deleteMarker is the current version of a key that a HEAD has not found, if the response names it.
	deleteMarker     model.VersionID
	isOutcomeUnknown bool
	// isWriteRefused means that the store refused a request that can create a version.
	isWriteRefused bool
	// isFromProxy means that the response lacks the marks of an S3 response, so it says nothing about the key.
	isFromProxy bool
	// pageHeader is that of such a response with a successful status.
	pageHeader headerList
	status     status.Error
	cause      error
}

func (e *Error) Error() string { return e.status.Message }

// Unwrap returns the status.Error and the network or context error, if any.
func (e *Error) Unwrap() []error {
	if e.cause == nil {
		return []error{&e.status}
	}
	return []error{&e.status, e.cause}
}

// IsOutcomeUnknown reports whether the write that returned err may have created a version, or may
// still do so within WriteLifetime. After any other error it never will; but see IsWriteRefused.
func IsOutcomeUnknown(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.isOutcomeUnknown
}

// IsWriteRefused reports whether err is the store's refusal of a write that was sent. A load balancer
// can have sent that write twice, so the first request can still have created a version.
func IsWriteRefused(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.isWriteRefused
}

// IsWriteConflict reports whether the store refused a write because another write to its key was in progress.
func IsWriteConflict(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.isWriteRefused &&
		(failure.HTTPStatus == http.StatusConflict || failure.ServiceCode == "ConditionalRequestConflict")
}

// RemoveRefusedStorageClass selects the default storage class if writeErr refuses that of m, and reports whether it
// did. A store can report the name of a remote tier as the class.
func (m *Metadata) RemoveRefusedStorageClass(writeErr error) bool {
	if failure, ok := errors.AsType[*Error](writeErr); !ok || failure.ServiceCode != "InvalidStorageClass" ||
		m.Headers[storageClassHeader] == "" {
		return false
	}
	delete(m.Headers, storageClassHeader)
	return true
}

// NewRefusalError returns the error of a write that was sent and refused.
func NewRefusalError(code status.Code, message string) error {
	return &Error{isWriteRefused: true, status: status.Error{Code: code, Message: message}}
}

func isFromProxy(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.isFromProxy
}

// NewTimeoutError returns the error of a write that was sent and not answered.
func NewTimeoutError(message string) error {
	return &Error{isOutcomeUnknown: true, status: status.Error{Code: status.Unavailable, Message: message}}
}

// isExpiryCode reports whether an error code of S3 or SQS asks for new credentials.
func isExpiryCode(serviceCode string) bool {
	return strings.Contains(serviceCode, "ExpiredToken") || serviceCode == "TokenRefreshRequired"
}

// isRefused reports whether the store answered that the request is forbidden or invalid.
func isRefused(err error) bool {
	return status.Is(err, status.PermissionDenied) || status.Is(err, status.InvalidArgument)
}

// IsTransient reports whether the request that failed with err can succeed if it is repeated.
func IsTransient(err error) bool {
	code := status.GetCode(err)
	return code == status.Unavailable || code == status.Overloaded
}

// newTransportError describes a request without a usable response.
func newTransportError(request *request, wasSent bool, cause error) *Error {
	return &Error{
		Subject:          request.subject,
		isOutcomeUnknown: wasSent && request.operation.createsVersion,
		status: status.Error{
			Code: status.Unavailable, Message: fmt.Sprintf("%s %q: %v", request.operation.name, request.subject, cause),
		},
		cause: cause,
	}
}

// errorDocument is the body of an S3 error response.
type errorDocument struct {
	Code    string
	Message string
}

func decodeResponseError(request *request, response *response) *Error {
	var document errorDocument
	if len(response.body) > 0 && unmarshalXML(response.body, &document) != nil {
		document.Code = gjson.GetBytes(response.body, "__type").String()
		document.Message = gjson.GetBytes(response.body, "message").String()
	}
	// The response to HEAD has no body that could hold a code.
	isFromStore := document.Code != "" || request.operation == headObject && response.header.Get("X-Amz-Request-Id") != ""
	if !isFromStore && needsStoreOrigin(request, response) {
		failure := newTransportError(request, true,
			fmt.Errorf("HTTP %d without an S3 error code or request id", response.httpStatus))
		failure.HTTPStatus, failure.isFromProxy = response.httpStatus, true
		if failure.isOutcomeUnknown && isProxyRefusal(response.httpStatus) {
			failure.isOutcomeUnknown, failure.isWriteRefused = false, true
		}
		return failure
	}
	failure := newServiceError(request, response.httpStatus, document)
	if response.header.Get("X-Amz-Delete-Marker") == "true" {
		failure.deleteMarker = model.VersionID(response.header.Get("X-Amz-Version-Id"))
	}
	return failure
}

// needsStoreOrigin reports whether the status of response counts as an answer only if the store has sent it.
func needsStoreOrigin(request *request, response *response) bool {
	switch response.httpStatus {
	case http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusProxyAuthRequired, http.StatusRequestTimeout:
		return true
	case http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden:
		// A store without request ids has no other way to refuse a HEAD.
		return request.operation != headObject || isHTML(response.header.Get("Content-Type"))
	}
	return isRedirect(response.httpStatus)
}

// isProxyRefusal reports whether a proxy that answers with httpStatus has withheld the request, or the store's response
// to it. Either way the request is no longer in progress.
func isProxyRefusal(httpStatus int) bool {
	return httpStatus == http.StatusUnauthorized || httpStatus == http.StatusForbidden ||
		httpStatus == http.StatusProxyAuthRequired
}

func isRedirect(httpStatus int) bool {
	return httpStatus >= http.StatusMultipleChoices && httpStatus < http.StatusBadRequest
}

func newServiceError(request *request, httpStatus int, document errorDocument) *Error {
	code := classifyServiceError(request, httpStatus, document)
	message := fmt.Sprintf("%s %q: HTTP %d %s %s", request.operation.name, request.subject, httpStatus, document.Code,
		document.Message)
	isRefusal := httpStatus >= http.StatusMultipleChoices && httpStatus < http.StatusInternalServerError
	isOutcomeUnknown := code == status.Unavailable && !isRefusal && request.operation.createsVersion
	return &Error{
		Subject:          request.subject,
		HTTPStatus:       httpStatus,
		ServiceCode:      document.Code,
		isOutcomeUnknown: isOutcomeUnknown,
		isWriteRefused:   !isOutcomeUnknown && request.operation.createsVersion,
		status:           status.Error{Code: code, Message: strings.TrimSpace(message)},
	}
}

// classifyServiceError looks at the code before httpStatus, which is 200 for an error inside the
// body of a copy, a completion or a batch delete.
func classifyServiceError(request *request, httpStatus int, document errorDocument) status.Code {
	if isExpiryCode(document.Code) {
		return status.Unavailable
	}
	switch document.Code {
	case "InvalidRequest":
		if request.operation == getObjectRange { // the object is encrypted with a customer's key
			return status.PermissionDenied
		}
	case "PreconditionFailed", "ConditionalRequestConflict":
		return status.Stale
	case "InvalidObjectState", "ObjectNotInActiveTierError":
		return status.Archived
	case "SlowDown", "ThrottlingException", "KMS.ThrottlingException":
		return status.Overloaded
	case "NoSuchBucket", "NoSuchUpload", "PermanentRedirect": // the last means a wrong --region
		return status.InvalidArgument
	case "RequestTimeout", "RequestTimeTooSkewed", "BadDigest", "IncompleteBody":
		return status.Unavailable
	case "KMS.KMSInternalException", "KMS.DependencyTimeoutException", "KMS.KeyUnavailableException":
		return status.Unavailable
	case "KMS.DisabledException", "KMS.KMSInvalidStateException", "KMS.NotFoundException", "KMS.AccessDeniedException":
		return status.PermissionDenied
	case "AccessDenied":
		if strings.Contains(document.Message, "expired") {
			return status.Unavailable
		}
		return status.PermissionDenied
	case "NoSuchKey", "NoSuchVersion":
		httpStatus = http.StatusNotFound
	}
	switch httpStatus {
	case http.StatusNotFound:
		if document.Code == "NoSuchVersion" && request.operation == copyObject {
			return status.DataLoss
		}
		return request.operation.notFoundCode
	case http.StatusMethodNotAllowed: // the version is a delete marker
		if request.operation.notFoundCode == status.NotFound {
			return status.NotFound
		}
	case http.StatusPreconditionFailed, http.StatusConflict:
		return status.Stale
	case http.StatusUnauthorized, http.StatusForbidden:
		return status.PermissionDenied
	case http.StatusTooManyRequests:
		return status.Overloaded
	case http.StatusNotImplemented:
		return status.Unsupported
	}
	if httpStatus >= http.StatusBadRequest && httpStatus < http.StatusInternalServerError {
		return status.InvalidArgument
	}
	return status.Unavailable
}
