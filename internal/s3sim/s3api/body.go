package s3api

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
	"os"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/backend"
	"duplexfs.dev/duplexfs/internal/s3sim/checksum"
	"duplexfs.dev/duplexfs/internal/s3sim/http1"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

const (
	maxUploadSize   = 5 << 30
	maxDocumentSize = 8 << 20
)

// timedBody enforces http1.IdleTimeout on a request body. It also counts the time for which this process
// was paused, so that a pause cannot extend the life of a request.
type timedBody struct {
	body         io.Reader
	lastProgress time.Time
	longestGap   time.Duration
}

func (b *timedBody) Read(buffer []byte) (int, error) {
	count, err := b.body.Read(buffer)
	b.recordProgress()
	if b.longestGap > http1.IdleTimeout || errors.Is(err, os.ErrDeadlineExceeded) {
		err = backend.DescribeFailure(s3error.RequestTimeout)
	}
	return count, err
}

func (b *timedBody) recordProgress() {
	now := time.Now()
	b.longestGap, b.lastProgress = max(b.longestGap, now.Sub(b.lastProgress)), now
}

// getCommitDeadline returns the time after which the request must have no effect.
func (b *timedBody) getCommitDeadline() time.Time {
	return b.lastProgress.Add(http1.IdleTimeout - b.longestGap)
}

// digests computes the ETag of a body and, if algorithm is not nil, its checksum.
type digests struct {
	algorithm *checksum.Algorithm
	// hashes holds those of etag and checksum that are not nil.
	hashes         []hash.Hash
	etag, checksum hash.Hash
}

func newDigests(algorithm *checksum.Algorithm) digests {
	computed := newDigestsWithoutETag(algorithm)
	computed.etag = md5.New()
	computed.hashes = append(computed.hashes, computed.etag)
	return computed
}

func newDigestsWithoutETag(algorithm *checksum.Algorithm) digests {
	if algorithm == nil {
		return digests{}
	}
	checksum := algorithm.NewHash()
	return digests{algorithm: algorithm, hashes: []hash.Hash{checksum}, checksum: checksum}
}

func (d digests) Write(data []byte) (int, error) {
	for _, hash := range d.hashes {
		hash.Write(data)
	}
	return len(data), nil
}

func (d digests) assignTo(version *objects.Version) {
	if d.etag != nil {
		version.Summary.ETag = hex.EncodeToString(d.etag.Sum(nil))
	}
	if d.algorithm != nil {
		version.Checksum = objects.Checksum{Algorithm: d.algorithm.Name, Digest: d.checksum.Sum(nil)}
	}
}

// verifyDigests compares computed with the values that the request declares.
func (x *exchange) verifyDigests(computed digests, trailer http.Header) error {
	if x.request.Header.Has("Content-Md5") {
		declared := x.getHeader("Content-Md5")
		expected, err := base64.StdEncoding.DecodeString(declared)
		if err != nil || len(expected) != md5.Size {
			return s3error.InvalidDigest.Errorf("Content-MD5 is %q, expected 16 bytes in base64.", declared)
		}
		if !bytes.Equal(expected, computed.etag.Sum(nil)) {
			return s3error.BadDigest.Errorf("The Content-MD5 header does not match the body.")
		}
	}
	if computed.algorithm == nil {
		return nil
	}
	name := computed.algorithm.Header
	declared := x.getHeader(name) + trailer.Get(name)
	return compareChecksum(computed.algorithm, declared, encodeDigest(computed.checksum.Sum(nil)))
}

func compareChecksum(algorithm *checksum.Algorithm, declared, computed string) error {
	if declared != computed {
		return s3error.BadDigest.Errorf("The declared %s checksum %q does not match the computed %q.", algorithm.Name,
			declared, computed)
	}
	return nil
}

func encodeDigest(digest []byte) string { return base64.StdEncoding.EncodeToString(digest) }

// getDeclaredAlgorithm returns the algorithm of the request's checksum header or trailer, or nil.
func (x *exchange) getDeclaredAlgorithm() (*checksum.Algorithm, error) {
	declared, err := x.parseAlgorithm("X-Amz-Trailer")
	for _, algorithm := range checksum.Algorithms {
		if !x.request.Header.Has(algorithm.Header) {
			continue
		}
		if declared != nil {
			return nil, s3error.InvalidRequest.Errorf("Expected a single checksum, but got %s and %s.", declared.Name,
				algorithm.Name)
		}
		declared = algorithm
	}
	return declared, err
}

func (x *exchange) parseAlgorithm(header string) (*checksum.Algorithm, error) {
	name := x.getHeader(header)
	if name == "" {
		return nil, nil
	}
	if algorithm := checksum.FindAlgorithm(name); algorithm != nil {
		return algorithm, nil
	}
	return nil, s3error.InvalidRequest.Errorf("%s names the unsupported checksum %q.", header, name)
}

// readDocument reads and verifies a body that is not an upload.
func (x *exchange) readDocument() error {
	if x.request.ContentLength == 0 {
		return nil
	}
	body, err := x.signature.OpenBody(x.request, &x.source)
	if err != nil {
		return err
	}
	if x.document, err = io.ReadAll(io.LimitReader(body, maxDocumentSize+1)); err != nil {
		return err
	}
	if len(x.document) > maxDocumentSize {
		return s3error.MaxMessageLengthExceeded.Errorf("The request body exceeds %d bytes.", maxDocumentSize)
	}
	var algorithm *checksum.Algorithm
	// The checksum header of CompleteMultipartUpload describes the object, not the request body.
	if !x.query.Has("uploadId") {
		if algorithm, err = x.getDeclaredAlgorithm(); err != nil {
			return err
		}
	}
	computed := newDigests(algorithm)
	_, _ = computed.Write(x.document)
	return x.verifyDigests(computed, body.Trailer)
}

// receiveContent stores and verifies the body of an upload, and describes it in version.
func (x *exchange) receiveContent(version *objects.Version, isPart bool) error {
	body, err := x.signature.OpenBody(x.request, &x.source)
	switch {
	case err != nil:
		return err
	case body.Length < 0 || x.request.ContentLength == 0 && x.getHeader("Content-Length") == "":
		return s3error.MissingContentLength.Errorf("The request needs a Content-Length header.")
	case body.Length > maxUploadSize:
		return s3error.EntityTooLarge.Errorf("The upload has %d bytes, expected at most %d.", body.Length, maxUploadSize)
	}
	algorithm, err := x.getDeclaredAlgorithm()
	if err != nil {
		return err
	}
	payload := &backend.Payload{Reader: body, Size: body.Length, IsPart: isPart}
	makeDigests := newDigests
	if payload.CanDeferETag() && !x.request.Header.Has("Content-Md5") {
		makeDigests = newDigestsWithoutETag
	}
	computed := makeDigests(algorithm)
	payload.Hashes = computed.hashes
	if version.Content, err = x.Backend.WriteContent(x.ctx, &objects.Name{Bucket: x.bucket.ID, Key: x.key},
		payload); err != nil {
		return err
	}
	if err := x.verifyDigests(computed, body.Trailer); err != nil {
		return err
	}
	version.Summary.Size = body.Length
	computed.assignTo(version)
	if extents := version.Content.Extents; len(extents) > 0 {
		defer x.Backend.KeepExtents(x.ctx, func() []objects.Extent { return extents })()
	}
	return x.injectFaults(x.key)
}
