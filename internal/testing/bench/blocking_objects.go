package bench

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"hash/crc32"
	"io/fs"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	// unescapedPath matches a path that needs no percent-encoding.
	unescapedPath = regexp.MustCompile(`^[-/._0-9A-Za-z]*$`)
)

// BlockingObjects makes the PUTs and GETs of a load with little CPU: the calling thread signs the request, sends it
// with one system call and blocks for the response. After a transient failure, Objects repeats the request.
// Keys must need no percent-encoding. It is safe for concurrent use.
type BlockingObjects struct {
	retrier Objects
	info    devcluster.Info
	// pathPrefix precedes each key.
	pathPrefix string
	pool       blockingPool
}

// signingKey holds the parts of Signature Version 4 that are equal for all requests of one second.
type signingKey struct {
	unixTime         int64
	timestamp, scope string
	mac              hash.Hash
}

// NewBlockingObjects returns a client of the bucket of retrier, or nil unless info has a simulated store without TLS.
func NewBlockingObjects(info *devcluster.Info, retrier Objects) *BlockingObjects {
	address, isPlain := strings.CutPrefix(info.S3Endpoint, "http://")
	pathPrefix := "/" + info.Bucket + "/" + retrier.GetPrefix()
	if !isPlain || !info.IsStoreSimulated() || !unescapedPath.MatchString(pathPrefix) {
		return nil
	}
	return &BlockingObjects{retrier: retrier, info: *info, pathPrefix: pathPrefix, pool: blockingPool{address: address}}
}

// Close follows the last request.
func (o *BlockingObjects) Close() { o.pool.closeIdle() }

// PutObject is Objects.PutObject.
func (o *BlockingObjects) PutObject(ctx context.Context, key string, body []byte) (wasRetried bool, err error) {
	_, isFinal, err := o.sendRequest(http.MethodPut, key, body, nil)
	if isFinal {
		return false, err
	}
	_, err = o.retrier.PutObject(ctx, key, body)
	return true, err
}

// GetObject is Objects.GetObject, in the memory of buffer if the body fits.
func (o *BlockingObjects) GetObject(ctx context.Context, key string, buffer []byte) ([]byte, error) {
	body, isFinal, err := o.sendRequest(http.MethodGet, key, nil, buffer)
	if isFinal {
		return body, err
	}
	return o.retrier.GetObject(ctx, key)
}

// sendRequest makes one attempt. Unless isFinal, it has failed in a way that an SDK would retry.
func (o *BlockingObjects) sendRequest(method, key string, body, buffer []byte) (_ []byte, isFinal bool, err error) {
	connection, err := o.pool.acquireConnection()
	if err != nil {
		return nil, false, err
	}
	defer o.pool.releaseConnection(connection)
	connection.signingKey.renewKey(&o.info, time.Now())
	connection.head = o.appendHead(connection.head[:0], &connection.signingKey, method, key, body)
	httpStatus, buffer, err := connection.exchangeRequest(body, buffer)
	switch {
	case err != nil || httpStatus >= http.StatusInternalServerError || httpStatus == http.StatusTooManyRequests:
		return nil, false, err
	case httpStatus == http.StatusOK:
		return buffer, true, nil
	case httpStatus == http.StatusNotFound && method == http.MethodGet:
		return nil, true, fmt.Errorf("GET %s: %w", key, fs.ErrNotExist)
	}
	return nil, true, fmt.Errorf("%s %s: HTTP status %d: %s", method, key, httpStatus, buffer)
}

func (k *signingKey) renewKey(info *devcluster.Info, now time.Time) {
	if k.unixTime == now.Unix() {
		return
	}
	k.unixTime, k.timestamp = now.Unix(), now.UTC().Format("20060102T150405Z")
	scope := k.timestamp[:len("20060102")] + "/" + info.Region + "/s3/aws4_request"
	if scope == k.scope {
		return
	}
	k.scope, k.mac = scope, hmac.New(sha256.New, []byte("AWS4"+info.SecretKey))
	for part := range strings.SplitSeq(scope, "/") {
		k.mac.Write([]byte(part))
		k.mac = hmac.New(sha256.New, k.mac.Sum(nil))
	}
}

// appendHead appends the request line and the headers to the empty buffer. A PUT carries the CRC-32C of its body.
func (o *BlockingObjects) appendHead(buffer []byte, signing *signingKey, method, key string, body []byte) []byte {
	const algorithm, payloadHash = "AWS4-HMAC-SHA256", "UNSIGNED-PAYLOAD"
	names, checksum := "host;x-amz-content-sha256;x-amz-date", ""
	if method == http.MethodPut {
		digest := binary.BigEndian.AppendUint32(buffer[:0], crc32.Checksum(body, castagnoliTable))
		names = "host;x-amz-checksum-crc32c;x-amz-content-sha256;x-amz-date"
		checksum = base64.StdEncoding.EncodeToString(digest)
	}
	appendHeaders := func(buffer []byte, lineEnd string) []byte {
		buffer = appendStrings(buffer, "host:", o.pool.address, lineEnd)
		if checksum != "" {
			buffer = appendStrings(buffer, "x-amz-checksum-crc32c:", checksum, lineEnd)
		}
		buffer = appendStrings(buffer, "x-amz-content-sha256:", payloadHash, lineEnd)
		return appendStrings(buffer, "x-amz-date:", signing.timestamp, lineEnd)
	}
	buffer = appendHeaders(appendStrings(buffer, method, "\n", o.pathPrefix, key, "\n\n"), "\n")
	requestHash := sha256.Sum256(appendStrings(buffer, "\n", names, "\n", payloadHash))
	buffer = appendStrings(buffer[:0], algorithm, "\n", signing.timestamp, "\n", signing.scope, "\n")
	signing.mac.Reset()
	signing.mac.Write(hex.AppendEncode(buffer, requestHash[:]))
	signature := [sha256.Size]byte(signing.mac.Sum(buffer[:0]))

	buffer = appendHeaders(appendStrings(buffer[:0], method, " ", o.pathPrefix, key, " HTTP/1.1\r\n"), "\r\n")
	buffer = appendStrings(buffer, "Authorization: ", algorithm, " Credential=", o.info.AccessKey, "/", signing.scope)
	buffer = hex.AppendEncode(appendStrings(buffer, ", SignedHeaders=", names, ", Signature="), signature[:])
	if method == http.MethodPut {
		buffer = strconv.AppendInt(append(buffer, "\r\nContent-Length: "...), int64(len(body)), 10)
	}
	return append(buffer, "\r\n\r\n"...)
}

func appendStrings(buffer []byte, parts ...string) []byte {
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}
