// Package sqsapi owns the SQS wire protocol of the simulated store: the JSON protocol, for the
// consumers of one standard queue that holds S3 event notifications.
package sqsapi

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/fault"
	"duplexfs.dev/duplexfs/internal/s3sim/feed"
	"duplexfs.dev/duplexfs/internal/s3sim/http1"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
	"duplexfs.dev/duplexfs/internal/s3sim/sigv4"
)

const (
	accountID    = "000000000000"
	targetPrefix = "AmazonSQS."

	batchEntryIDsNotDistinct s3error.Code = "BatchEntryIdsNotDistinct"
	emptyBatchRequest        s3error.Code = "EmptyBatchRequest"
	invalidBatchEntryID      s3error.Code = "InvalidBatchEntryId"
	invalidParameterValue    s3error.Code = "InvalidParameterValue"
	queueDoesNotExist        s3error.Code = "QueueDoesNotExist"
	receiptHandleIsInvalid   s3error.Code = "ReceiptHandleIsInvalid"
	requestThrottled         s3error.Code = "RequestThrottled"
	tooManyEntries           s3error.Code = "TooManyEntriesInBatchRequest"
	unsupportedOperation     s3error.Code = "UnsupportedOperation"
)

// Handler serves the SQS API.
type Handler struct {
	Region, Bucket, Queue string

	Feed     *feed.Service
	Verifier *sigv4.Verifier
	Injector *fault.Injector
}

// IsRequest reports whether request is for SQS.
func IsRequest(request *http1.Request) bool {
	return request.Method == http.MethodPost && strings.HasPrefix(request.Header.Get("X-Amz-Target"), targetPrefix)
}

// Serve answers request. ctx ends when the server stops.
func (h *Handler) Serve(ctx context.Context, response *http1.Response, request *http1.Request) {
	status := http.StatusOK
	body, err := h.serveRequest(ctx, response, request)
	if errors.Is(err, http.ErrAbortHandler) {
		panic(http.ErrAbortHandler)
	}
	if err != nil {
		failure := s3error.Convert(err)
		if failure.Code == s3error.SlowDown {
			failure.Code = requestThrottled
		}
		status = failure.Code.GetHTTPStatus()
		body, _ = json.Marshal(map[string]string{
			"__type": "com.amazonaws.sqs#" + string(failure.Code), "message": failure.Message,
		})
	}
	response.SendDocument(status, "application/x-amz-json-1.0", body)
}

func (h *Handler) serveRequest(ctx context.Context, response *http1.Response, request *http1.Request) ([]byte, error) {
	accessKey, body, err := h.Verifier.ReadVerifiedBody(request, string(control.SQS))
	if err != nil {
		return nil, err
	}
	name := strings.TrimPrefix(request.Header.Get("X-Amz-Target"), targetPrefix)
	serve := operations[name]
	if serve == nil {
		return nil, unsupportedOperation.Errorf("The simulated store does not implement %q.", name)
	}
	parsed := &parameters{host: request.Header.Get("Host"), response: response}
	if err := json.Unmarshal(body, parsed); err != nil {
		return nil, invalidParameterValue.Errorf("The request body is malformed: %v.", err)
	}
	if name != "GetQueueUrl" && name != "ListQueues" && !strings.HasSuffix(parsed.QueueURL, "/"+accountID+"/"+h.Queue) {
		return nil, queueDoesNotExist.Errorf("The queue %q does not exist.", parsed.QueueURL)
	}
	losesReply, err := h.Injector.Inject(ctx, &fault.Request{
		AccessKey: accessKey, Service: control.SQS, Operation: name, Response: response,
	})
	if err != nil {
		return nil, err
	}
	result, err := serve(h, ctx, parsed)
	if losesReply {
		return nil, http.ErrAbortHandler
	}
	return result, err
}
