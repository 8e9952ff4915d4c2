package sigv4

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/http1"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

const (
	streamingSigned          = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	streamingSignedTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
	streamingUnsignedTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"

	emptyHash           = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	maxTrailerLines     = 16
	maxSmallBodySize    = 1 << 20
	maxPreallocatedSize = 16 << 10
)

// Body is the decoded payload of a request. Its bytes are authentic once Read has returned io.EOF.
type Body struct {
	io.Reader
	// Length is the declared length of the decoded payload, or -1.
	Length int64
	// Trailer holds the trailing headers of an aws-chunked payload after io.EOF.
	Trailer http.Header
}

// OpenBody returns the payload of request, whose encoded bytes come from source.
func (s *Signature) OpenBody(request *http1.Request, source io.Reader) (*Body, error) {
	switch s.payloadHash {
	case unsignedPayload:
		return &Body{Reader: source, Length: request.ContentLength}, nil
	case streamingSigned, streamingSignedTrailer, streamingUnsignedTrailer:
		length, err := strconv.ParseUint(request.Header.Get("X-Amz-Decoded-Content-Length"), 10, 63)
		if err != nil {
			return nil, s3error.MissingContentLength.Errorf("An aws-chunked body needs a valid x-amz-decoded-content-length.")
		}
		reader := &chunkedReader{source: bufio.NewReader(source), trailer: http.Header{}}
		if s.payloadHash != streamingUnsignedTrailer {
			reader.signature, reader.previousSignature, reader.hash = s, s.value, sha256.New()
		}
		return &Body{reader, int64(length), reader.trailer}, nil
	}
	expected, err := hex.DecodeString(s.payloadHash)
	if err != nil || len(expected) != sha256.Size {
		return nil, s3error.InvalidArgument.Errorf(
			"x-amz-content-sha256 is %q, expected a SHA-256 digest, %s or a streaming mode.", s.payloadHash, unsignedPayload)
	}
	return &Body{Reader: &hashedReader{source, sha256.New(), expected}, Length: request.ContentLength}, nil
}

// ReadVerifiedBody reads the small body of request, authenticates both, and returns the access key.
func (v *Verifier) ReadVerifiedBody(request *http1.Request, service string) (accessKey string, body []byte, err error) {
	buffer := bytes.NewBuffer(make([]byte, 0, min(request.ContentLength, maxPreallocatedSize)+bytes.MinRead))
	_, err = buffer.ReadFrom(io.LimitReader(request.Body, maxSmallBodySize+1))
	if err != nil {
		return "", nil, s3error.IncompleteBody.Errorf("The request body cannot be read: %v.", err)
	}
	body = buffer.Bytes()
	if len(body) > maxSmallBodySize {
		return "", nil, s3error.IncompleteBody.Errorf("The request body exceeds %d bytes.", maxSmallBodySize)
	}
	query, err := http1.ParseQuery(request.RawQuery)
	if err != nil {
		return "", nil, s3error.InvalidURI.Errorf("The query string is malformed: %v.", err)
	}
	digest := sha256.Sum256(body)
	signature, err := v.Verify(request, query, service, hex.EncodeToString(digest[:]), time.Now())
	if err != nil {
		return "", nil, err
	}
	return signature.AccessKey, body, nil
}

type hashedReader struct {
	source   io.Reader
	hash     hash.Hash
	expected []byte
}

func (r *hashedReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.hash.Write(buffer[:count])
	if errors.Is(err, io.EOF) && !bytes.Equal(r.hash.Sum(nil), r.expected) {
		err = s3error.ContentSHA256Mismatch.Errorf("The x-amz-content-sha256 header does not match the body.")
	}
	return count, err
}

// chunkedReader decodes aws-chunked: frames of SIZE[;chunk-signature=S] CRLF DATA CRLF, then a
// header with the size 0, then trailing headers.
type chunkedReader struct {
	source  *bufio.Reader
	trailer http.Header
	// remaining counts the unread data bytes of the current frame.
	remaining uint64
	// err is returned by every Read after the first that fails or reaches the end.
	err error

	// These fields are zero for an unsigned payload.
	signature                         *Signature
	previousSignature, frameSignature string
	hash                              hash.Hash
}

func (r *chunkedReader) Read(buffer []byte) (count int, err error) {
	if r.err == nil && r.remaining == 0 {
		r.err = r.startFrame()
	}
	if r.err != nil {
		return 0, r.err
	}
	count, err = r.source.Read(buffer[:min(uint64(len(buffer)), r.remaining)])
	if r.remaining -= uint64(count); r.hash != nil {
		r.hash.Write(buffer[:count])
	}
	if err != nil {
		r.err = convertFramingError(err)
	} else if r.remaining == 0 {
		r.err = r.finishFrame()
	}
	return count, r.err
}

func convertFramingError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, bufio.ErrBufferFull) {
		return s3error.IncompleteBody.Errorf("The aws-chunked body is truncated or malformed.")
	}
	return err
}

func (r *chunkedReader) readLine() (string, error) {
	line, err := r.source.ReadSlice('\n')
	return string(bytes.TrimRight(line, "\r\n")), err
}

// startFrame reads a frame header. After the last one it reads the trailer and returns io.EOF.
func (r *chunkedReader) startFrame() error {
	line, err := r.readLine()
	if err != nil {
		return convertFramingError(err)
	}
	size, signature, _ := strings.Cut(line, ";chunk-signature=")
	if r.remaining, err = strconv.ParseUint(size, 16, 63); err != nil {
		return s3error.IncompleteBody.Errorf("The aws-chunked frame size %q is not hexadecimal.", size)
	}
	if r.frameSignature = signature; r.remaining > 0 {
		return nil
	}
	if err := r.verifyFrame(); err != nil {
		return err
	}
	return r.readTrailer()
}

func (r *chunkedReader) finishFrame() error {
	line, err := r.readLine()
	if err != nil {
		return convertFramingError(err)
	}
	if line != "" {
		return s3error.IncompleteBody.Errorf("An aws-chunked frame is longer than its declared size.")
	}
	return r.verifyFrame()
}

func (r *chunkedReader) verifyFrame() error {
	if r.signature == nil {
		return nil
	}
	if !r.signature.matches(r.frameSignature, algorithm+"-PAYLOAD", r.previousSignature+"\n"+emptyHash+"\n",
		r.hash.Sum(nil)) {
		return s3error.SignatureDoesNotMatch.Errorf("The signature of an aws-chunked frame does not match.")
	}
	r.previousSignature = r.frameSignature
	r.hash.Reset()
	return nil
}

func (r *chunkedReader) readTrailer() error {
	var canonical []byte
	var signature string
	for lineCount, isEnd := 0, false; !isEnd; lineCount++ {
		line, err := r.readLine()
		if isEnd = errors.Is(err, io.EOF); err != nil && !isEnd {
			return convertFramingError(err)
		}
		name, value, hasValue := strings.Cut(line, ":")
		name, value = strings.ToLower(name), strings.TrimSpace(value)
		switch {
		case lineCount > maxTrailerLines || line != "" && !hasValue:
			return s3error.IncompleteBody.Errorf("The aws-chunked trailer is malformed.")
		case name == "x-amz-trailer-signature":
			signature = value
		case hasValue:
			r.trailer.Set(name, value)
			canonical = appendStrings(canonical, name, ":", value, "\n")
		}
	}
	digest := sha256.Sum256(canonical)
	if r.signature != nil && canonical != nil &&
		!r.signature.matches(signature, algorithm+"-TRAILER", r.previousSignature+"\n", digest[:]) {
		return s3error.SignatureDoesNotMatch.Errorf("The signature of the aws-chunked trailer does not match.")
	}
	return io.EOF
}
