// Package s3api owns the S3 wire protocol of the simulated store, in path style.
package s3api

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"duplexfs.dev/duplexfs/internal/s3sim/backend"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/fault"
	"duplexfs.dev/duplexfs/internal/s3sim/http1"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
	"duplexfs.dev/duplexfs/internal/s3sim/sigv4"
)

const maxKeySize = 1024

// Handler serves the S3 API.
type Handler struct {
	Region   string
	Backend  *backend.Backend
	Catalog  *backend.Catalog
	Verifier *sigv4.Verifier
	Injector *fault.Injector

	LostEventLog control.LostEventLog
}

// exchange is the state of one request and its response.
type exchange struct {
	*Handler
	// ctx outlives the connection, because a real store also completes a write without its client.
	ctx       context.Context
	request   *http1.Request
	response  *http1.Response
	query     http1.Fields
	requestID string

	operation  *operation
	signature  sigv4.Signature
	bucketName string
	bucket     *backend.Bucket
	key        string

	source timedBody
	// document is the body of a request that is not an upload.
	document   []byte
	losesReply bool
	hasStatus  bool
}

// Serve answers request. ctx ends when the server stops.
func (h *Handler) Serve(ctx context.Context, response *http1.Response, request *http1.Request) {
	x := &exchange{Handler: h, ctx: ctx, request: request, response: response}
	x.requestID = strconv.FormatUint(rand.Uint64(), 16)
	x.source = timedBody{body: request.Body, lastProgress: time.Now()}
	x.setHeader("x-amz-request-id", x.requestID)
	if err := x.serveRequest(); err != nil {
		x.writeError(err)
	}
}

func (x *exchange) isWrite() bool {
	return x.request.Method != http.MethodGet && x.request.Method != http.MethodHead
}

func (x *exchange) serveRequest() (err error) {
	x.bucketName, x.key, _ = strings.Cut(strings.TrimPrefix(x.request.Path, "/"), "/")
	if x.query, err = http1.ParseQuery(x.request.RawQuery); err != nil {
		return s3error.InvalidURI.Errorf("The query string is malformed: %v.", err)
	}
	if err := validateKey(x.key); err != nil {
		return err
	}
	if x.operation, err = x.findOperation(); err != nil {
		return err
	}
	if x.signature, err = x.Verifier.Verify(x.request, x.query, string(control.S3), "",
		x.source.lastProgress); err != nil {
		return err
	}
	if err := cmp.Or(x.rejectUnsupportedHeaders(), x.checkPolicy()); err != nil {
		return err
	}
	if x.bucketName != "" && x.operation.name != "CreateBucket" {
		if x.bucket, err = x.Catalog.GetBucket(x.ctx, x.bucketName); err != nil {
			return err
		}
	}
	if !x.operation.receivesItself {
		if err := x.readDocument(); err != nil {
			return err
		}
		if err := x.injectFaults(cmp.Or(x.key, x.query.Get("prefix"))); err != nil {
			return err
		}
	}
	return x.operation.serve(x)
}

func validateKey(key string) error {
	if !utf8.ValidString(key) || strings.IndexByte(key, 0) >= 0 {
		return s3error.InvalidURI.Errorf("Couldn't parse the specified URI.")
	}
	if len(key) > maxKeySize {
		return s3error.KeyTooLong.Errorf("The key has %d bytes, expected at most %d.", len(key), maxKeySize)
	}
	return nil
}

// injectFaults runs once for each request, after its body has been received. A delay does not count
// toward the commit deadline, because Amazon S3 does not bound the time that it takes to commit.
func (x *exchange) injectFaults(keys ...string) (err error) {
	x.source.recordProgress()
	defer func() { x.source.lastProgress = time.Now() }()
	x.losesReply, err = x.Injector.Inject(x.ctx, &fault.Request{
		AccessKey: x.signature.AccessKey, Service: control.S3, Operation: x.operation.name, Keys: keys,
		IsWrite:       x.isWrite(),
		IsConditional: x.isConditionalWrite(),
		Response:      x.response,
	})
	return err
}

// newMutation returns a mutation of key in the request's bucket.
func (x *exchange) newMutation(action objects.Action, key string, event objects.EventName) objects.Mutation {
	if !x.bucket.HasFeed {
		event = objects.NoEvent
	} else if event != objects.NoEvent && rand.Float64() < x.Injector.GetFaults().Feed.LossRate {
		event = objects.NoEvent
		if err := x.LostEventLog.AppendKey(key); err != nil {
			slog.Error("cannot write to --lost-event-log", "key", key, "error", err)
		}
	}
	return objects.Mutation{
		Action: action, Name: x.bucket.GetName(key), Versioning: x.bucket.Versioning, Event: event,
		Deadline: x.source.getCommitDeadline().UnixNano(),
	}
}

// getHeader returns the request header name, which is in canonical form.
func (x *exchange) getHeader(name string) string { return x.request.Header.Get(name) }

// setHeader sets a response header, and keeps the letter case of name.
func (x *exchange) setHeader(name, value string) { x.response.Header.Set(name, value) }

func (x *exchange) writeStatus(status int) error {
	if x.losesReply {
		return http.ErrAbortHandler
	}
	x.hasStatus = true
	x.response.Status = status
	return nil
}

func (x *exchange) writeXML(status int, document *xmlWriter) error {
	defer document.release()
	x.setHeader("Content-Type", "application/xml")
	x.setHeader("Content-Length", strconv.Itoa(document.finish()))
	if err := x.writeStatus(status); err != nil {
		return err
	}
	_, err := document.WriteTo(x.response)
	return err
}

func (x *exchange) writeError(err error) {
	if x.hasStatus || x.losesReply || errors.Is(err, http.ErrAbortHandler) {
		panic(http.ErrAbortHandler)
	}
	if _, isExpected := errors.AsType[*s3error.Error](err); !isExpected && x.ctx.Err() == nil {
		slog.Warn("request failed", "method", x.request.Method, "key", x.key, "error", err)
	}
	failure := s3error.Convert(err)
	status := failure.Code.GetHTTPStatus()
	if status == http.StatusInternalServerError && x.operation != nil && x.operation.failsWithStatusOK {
		status = http.StatusOK
	}
	document := newXMLWriter("Error", "")
	document.addText("Code", string(failure.Code)).addText("Message", failure.Message).addText("RequestId", x.requestID)
	_ = x.writeXML(status, document) // An error means that the client has left.
}
