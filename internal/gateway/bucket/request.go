package bucket

import (
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

var (
	requestSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "duplexfs_bucket_request_seconds", Help: "Duration of S3 and SQS requests.",
		Buckets: prometheus.ExponentialBuckets(0.001, 4, 8),
	}, []string{"operation"})
	requestErrors = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "duplexfs_bucket_request_errors_total",
		Help: "S3 and SQS requests that failed for a reason other than an absent key or a failed condition.",
	}, []string{"operation"})
	hedgedRequests = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_bucket_hedged_requests_total", Help: "Reads that were sent again beside a slow first attempt.",
	})
	sentBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_bucket_sent_bytes_total", Help: "Body bytes of S3 and SQS requests.",
	})
	receivedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_bucket_received_bytes_total", Help: "Body bytes of S3 and SQS responses.",
	})
)

// operation describes one API call.
type operation struct {
	name   string
	method string
	// notFoundCode is the meaning of HTTP 404.
	notFoundCode status.Code
	// createsVersion selects a single attempt with a short-lived signature.
	createsVersion bool
	duration       prometheus.Observer
}

// canReportProgress reports whether S3 can send the status 200 first, and then whitespace for minutes until the result.
func (o *operation) canReportProgress() bool {
	return o == copyObject || o == uploadPartCopy || o == completeUpload
}

func newRetriedOperation(name, method string, notFoundCode status.Code) *operation {
	return &operation{name, method, notFoundCode, false, requestSeconds.WithLabelValues(name)}
}

func newWriteOperation(name, method string) *operation {
	return &operation{name, method, status.Stale, true, requestSeconds.WithLabelValues(name)}
}

var (
	headObject          = newRetriedOperation("HeadObject", http.MethodHead, status.NotFound)
	getObject           = newRetriedOperation("GetObject", http.MethodGet, status.NotFound)
	getObjectRange      = newRetriedOperation("GetObject", http.MethodGet, status.DataLoss)
	getObjectTagging    = newRetriedOperation("GetObjectTagging", http.MethodGet, status.NotFound)
	getBucketVersioning = newRetriedOperation("GetBucketVersioning", http.MethodGet, status.InvalidArgument)
	listObjects         = newRetriedOperation("ListObjectsV2", http.MethodGet, status.InvalidArgument)
	listObjectVersions  = newRetriedOperation("ListObjectVersions", http.MethodGet, status.InvalidArgument)
	putObjectTagging    = newRetriedOperation("PutObjectTagging", http.MethodPut, status.NotFound)
	deleteVersion       = newRetriedOperation("DeleteObjectVersion", http.MethodDelete, status.NotFound)
	createUpload        = newRetriedOperation("CreateMultipartUpload", http.MethodPost, status.InvalidArgument)
	uploadPart          = newRetriedOperation("UploadPart", http.MethodPut, status.InvalidArgument)
	uploadPartCopy      = newRetriedOperation("UploadPartCopy", http.MethodPut, status.DataLoss)
	abortUpload         = newRetriedOperation("AbortMultipartUpload", http.MethodDelete, status.InvalidArgument)
	receiveMessage      = newRetriedOperation("ReceiveMessage", http.MethodPost, status.InvalidArgument)
	deleteMessageBatch  = newRetriedOperation("DeleteMessageBatch", http.MethodPost, status.InvalidArgument)

	putObject      = newWriteOperation("PutObject", http.MethodPut)
	copyObject     = newWriteOperation("CopyObject", http.MethodPut)
	deleteObject   = newWriteOperation("DeleteObject", http.MethodDelete)
	deleteObjects  = newWriteOperation("DeleteObjects", http.MethodPost)
	completeUpload = newWriteOperation("CompleteMultipartUpload", http.MethodPost)
)

// field is a header with a lower-case name, or a query parameter. Neither part is escaped.
type field struct{ name, value string }

type request struct {
	operation *operation
	// subject is the key or prefix that error messages name.
	subject string
	path    string
	query   []field
	headers []field
	body    [][]byte
	// expectedBytes, if not 0, is the length that the body of a successful response must have.
	expectedBytes int
	// reserveBuffer, if set, is called once such a response has begun, before its body is allocated.
	reserveBuffer func()
	// issuedAt is Condition.IssuedAt.
	issuedAt time.Duration
	// extraTimeout is the time that the server may need beyond the transfer.
	extraTimeout time.Duration
	// collapsesAllSpaces selects the canonical form of header values that MinIO signs.
	collapsesAllSpaces bool
	// refusal, if not nil, is the result of the request, which is not sent.
	refusal error
}

// addQuery adds a parameter unless value is empty.
func (r *request) addQuery(name, value string) {
	if value != "" {
		r.query = append(r.query, field{name, value})
	}
}

// addSubresource adds a parameter without a value.
func (r *request) addSubresource(name string) { r.query = append(r.query, field{name, ""}) }

func (r *request) addHeader(name, value string) { r.headers = append(r.headers, field{name, value}) }

// hasTwoCanonicalForms reports whether collapsesAllSpaces changes the signature.
func (r *request) hasTwoCanonicalForms() bool {
	return slices.ContainsFunc(r.headers, func(header field) bool {
		return collapseSpaces(header.value, true) != collapseSpaces(header.value, false)
	})
}

func (r *request) countBodyBytes() int {
	byteCount := 0
	for _, segment := range r.body {
		byteCount += len(segment)
	}
	return byteCount
}

type response struct {
	httpStatus int
	header     headerList
	body       []byte
	// headerTime is the clock.Now() at which the header arrived. The body of a copy can follow minutes later.
	headerTime time.Duration
}
