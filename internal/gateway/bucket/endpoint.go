package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// retriedTimeout is short because a second attempt is cheap. It doubles with each attempt.
	retriedTimeout = 4 * time.Second
	// slowListingTimeout applies from the second attempt of a listing of current objects, which takes
	// minutes if S3 must skip millions of delete markers. TCP keepalives end it if the server is gone.
	slowListingTimeout = 15 * time.Minute
	// writeTimeout is longer because a write that times out blocks its key for WriteLifetime.
	writeTimeout = 10 * time.Second
	// minBytesPerSecond is the transfer rate that extends the timeout of a large request.
	minBytesPerSecond = 1 << 20
	maxAttemptCount   = 3
	firstRetryDelay   = 25 * time.Millisecond
	// maxContendedCount is the number of further attempts of a read that the store throttles while it accepts others.
	maxContendedCount = 4
)

// endpoint sends signed requests to one service.
type endpoint struct {
	pool        *connectionPool
	signer      signer
	credentials aws.CredentialsProvider
	serverTime  atomic.Pointer[timeSample]
	lastContact atomic.Int64
	transfers   [TransferKindCount]transferState
	hedgeLimit  *rate.Limiter

	readLimiters [readLimiterCount]readLimiterPair

	failingDownloads, failingListings failingReadTable
	// failureBalance is that of Client.TakeFailureBalance.
	failureBalance atomic.Int64
	// countsMetadataPrefix is set once the store has refused metadata that Amazon S3 accepts. MinIO counts userPrefix in
	// each name.
	countsMetadataPrefix atomic.Bool
}

// timeSample relates the server's clock to clock.Now(). Signatures use the server's clock, so that a
// wrong local clock can neither fail a request nor extend its lifetime.
type timeSample struct {
	dateHeader string
	// bootTime is the server's time at clock.Now() == 0. It errs on the early side.
	bootTime time.Time
}

func newEndpoint(address *url.URL, service string, config Config) (*endpoint, error) {
	dialer, err := newDialer(address, config.aws.transport)
	if err != nil {
		return nil, err
	}
	e := &endpoint{
		pool:        &connectionPool{dialer: dialer},
		signer:      signer{host: address.Host, region: config.Region, service: service},
		credentials: config.Credentials,
		hedgeLimit:  rate.NewLimiter(maxHedgesPerSecond, maxHedgesPerSecond),
	}
	e.serverTime.Store(&timeSample{bootTime: time.Now().Add(-clock.Now())})
	return e, nil
}

// send returns a successful response or an *Error.
func (e *endpoint) send(ctx context.Context, request *request) (*response, error) {
	if request.refusal != nil {
		return nil, request.refusal
	}
	if request.operation.createsVersion {
		return e.sendOnce(ctx, request, writeTimeout)
	}
	for attempt, contendedCount := 0, 0; ; {
		timeout := retriedTimeout << attempt
		if attempt > 0 && request.operation == listObjects {
			timeout = slowListingTimeout
		}
		response, isContended, err := e.sendLimited(ctx, request, timeout)
		if isContended && contendedCount < maxContendedCount { // The wait for the next permit is its delay.
			contendedCount++
			continue
		}
		// see Client.Head
		if !IsTransient(err) || attempt+1 == maxAttemptCount || request.operation == headObject && isFromProxy(err) {
			return response, err
		}
		delay := firstRetryDelay << (2 * attempt)
		if clock.Sleep(ctx, delay+rand.N(delay)) != nil {
			return nil, err
		}
		attempt++
	}
}

// sendForXML sends request and decodes the response body into result.
func (e *endpoint) sendForXML(ctx context.Context, request *request, result any) (*response, error) {
	response, err := e.send(ctx, request)
	if err != nil {
		return nil, err
	}
	return response, decodeXML(request, response, result)
}

func (e *endpoint) sendOnce(ctx context.Context, request *request, timeout time.Duration) (*response, error) {
	return e.sendAttempt(ctx, request, timeout, nil)
}

// sendAttempt is sendOnce with a hedge, which may be nil.
func (e *endpoint) sendAttempt(
	ctx context.Context, request *request, timeout time.Duration, hedge *hedge,
) (*response, error) {
	start := clock.Now()
	transfer := e.beginTransfer(request.operation, start)
	response, failure := e.exchange(ctx, request, start, timeout, hedge)
	if failure != nil && failure.ServiceCode == "SignatureDoesNotMatch" && request.hasTwoCanonicalForms() {
		alternative := *request
		alternative.collapsesAllSpaces = true
		response, failure = e.exchange(ctx, &alternative, clock.Now(), timeout, hedge)
	}
	if failure != nil && failure.ServiceCode == "MetadataTooLarge" {
		e.countsMetadataPrefix.Store(true)
	}
	end, isCanceled := clock.Now(), ctx.Err() != nil || hedge.hasResult()
	request.operation.duration.Observe((end - start).Seconds())
	if failure == nil || failure.status.Code != status.Unavailable {
		e.failureBalance.Add(-1)
	} else if !isCanceled {
		e.failureBalance.Add(1)
	}
	if !isCanceled {
		e.recordRead(request, failure)
	}
	if failure == nil {
		e.recordContact(start)
		transfer.recordAnswer()
		return response, nil
	}
	code := failure.status.Code
	if isAnswer(code) {
		transfer.recordAnswer()
	}
	if code != status.Unavailable && code != status.PermissionDenied && code != status.InvalidArgument {
		e.recordContact(start)
	}
	if code != status.NotFound && code != status.Stale && !isCanceled {
		requestErrors.WithLabelValues(request.operation.name).Inc()
	}
	return nil, failure
}

// recordContact takes the start of an answered request. Its end proves nothing, because a process that
// was paused reads old responses.
func (e *endpoint) recordContact(start time.Duration) {
	for last := e.lastContact.Load(); last < int64(start) && !e.lastContact.CompareAndSwap(last, int64(start)); {
		last = e.lastContact.Load()
	}
}

func (e *endpoint) exchange(
	ctx context.Context, request *request, now, timeout time.Duration, hedge *hedge,
) (*response, *Error) {
	for _, header := range request.headers {
		if !isValidHeader(header) {
			message := fmt.Sprintf("header %q has a character that HTTP does not permit", header.name)
			return nil, &Error{status: status.Error{Code: status.InvalidArgument, Message: message}}
		}
	}
	credentials, err := e.credentials.Retrieve(ctx)
	if err != nil {
		return nil, newTransportError(request, false, fmt.Errorf("get credentials: %w", err))
	}
	connection, err := e.pool.acquire(ctx, hedge)
	if err != nil {
		return nil, newTransportError(request, false, err)
	}
	defer e.pool.release(connection)
	if e.signer.avoidsQuery.Load() && request.issuedAt != 0 && clock.Now()-request.issuedAt > signatureLifetime {
		return nil, newTransportError(request, false, errors.New("the write expired before it was sent"))
	}
	signingTime := cmp.Or(connection.serverTime, e.serverTime.Load()).bootTime.Add(cmp.Or(request.issuedAt, now))
	connection.head = e.signer.appendHead(connection.head[:0], request, credentials, signingTime)
	bodyBytes := request.countBodyBytes()
	timeout += request.extraTimeout + time.Duration(bodyBytes+request.expectedBytes)*(time.Second/minBytesPerSecond)
	response, err := connection.exchange(ctx, request, timeout, hedge)
	if err != nil {
		return nil, newTransportError(request, true, err)
	}
	sentBytes.Add(float64(bodyBytes))
	receivedBytes.Add(float64(len(response.body)))
	connection.serverTime = e.observeDate(response.header.Get("Date"), response.headerTime)
	skew := connection.serverTime.bootTime.Add(now).Sub(signingTime)
	if response.httpStatus < http.StatusMultipleChoices && !hasEmbeddedError(request, response) {
		if isProxyPage(request, response) {
			return nil, newProxyPageError(request, response)
		}
		return response, nil
	}
	failure := decodeResponseError(request, response)
	if cache, isCache := e.credentials.(*aws.CredentialsCache); isCache && isExpiryCode(failure.ServiceCode) {
		cache.Invalidate()
	}
	if response.httpStatus == http.StatusForbidden && skew.Abs() > signatureLifetime {
		failure.status.Code = status.Unavailable // the response to HEAD has no body that could name the cause
	}
	return nil, failure
}

func isValidHeader(header field) bool {
	return !strings.ContainsAny(header.name, "\r\n: ") &&
		strings.IndexByte(header.value, '\r') < 0 && strings.IndexByte(header.value, '\n') < 0
}

func (e *endpoint) observeDate(dateHeader string, headerTime time.Duration) *timeSample {
	sample := e.serverTime.Load()
	if dateHeader != sample.dateHeader {
		if date, err := http.ParseTime(dateHeader); err == nil {
			sample = &timeSample{dateHeader, date.Add(-headerTime)}
			e.serverTime.Store(sample)
		}
	}
	return sample
}

// hasEmbeddedError detects the error document that S3 sends after it has committed to HTTP 200.
func hasEmbeddedError(request *request, response *response) bool {
	switch request.operation {
	case copyObject, uploadPartCopy, completeUpload:
		return bytes.Contains(response.body, []byte("<Error"))
	}
	return false
}
