package bucket

import (
	"context"
	"crypto/md5"
	"encoding/xml"
	"errors"
	"log/slog"
	"strconv"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The limits of a multipart upload. The last part has no minimum.
const (
	MinPartBytes = 5 << 20
	MaxPartBytes = 5 << 30
	MaxPartCount = 10_000

	completionTimeoutPerPart = 50 * time.Millisecond
)

// MultipartUpload is an upload in progress. Its parts may be sent concurrently.
type MultipartUpload struct {
	client *Client
	key    string
	id     string
}

// Part is an uploaded part. Numbers count from 1.
type Part struct {
	PartNumber int
	ETag       string
	Size       uint64 `xml:"-"`
}

// CreateUpload starts a multipart upload, which the caller must complete or abort.
func (c *Client) CreateUpload(ctx context.Context, key string, metadata *Metadata) (*MultipartUpload, error) {
	request := c.newRequest(createUpload, key)
	request.addSubresource("uploads")
	c.addMetadata(request, metadata)
	request.addEncryption(c.config.Encryption)
	var result struct {
		UploadID string `xml:"UploadId"`
	}
	_, err := c.store.sendForXML(ctx, request, &result)
	// MinIO takes a POST of this type for a form upload.
	if status.Is(err, status.InvalidArgument) && metadata != nil &&
		strings.HasPrefix(strings.ToLower(metadata.ContentType), "multipart/form-data") {
		slog.Warn("the store refuses the content type in a multipart upload, so the new version gets the default", "key", key,
			"content_type", metadata.ContentType)
		retyped := *metadata
		retyped.ContentType = DefaultContentType
		return c.CreateUpload(ctx, key, &retyped)
	} else if err != nil {
		return nil, err
	}
	if result.UploadID == "" {
		return nil, newTransportError(request, true, errors.New("response has no UploadId"))
	}
	return &MultipartUpload{c, key, result.UploadID}, nil
}

func (u *MultipartUpload) newRequest(operation *operation) *request {
	request := u.client.newRequest(operation, u.key)
	request.addQuery("uploadId", u.id)
	return request
}

// PutPart uploads the concatenation of body.
func (u *MultipartUpload) PutPart(ctx context.Context, number int, body ...[]byte) (Part, error) {
	request := u.newRequest(uploadPart)
	request.addQuery("partNumber", strconv.Itoa(number))
	request.body = body
	request.addChecksum("content-md5", md5.New())
	response, err := u.client.store.send(ctx, request)
	if err != nil {
		return Part{}, err
	}
	return Part{number, response.header.Get("Etag"), uint64(request.countBodyBytes())}, nil
}

// CopyPart makes the store copy length bytes of source from offset. A partial copy needs a source
// of more than MinPartBytes.
func (u *MultipartUpload) CopyPart(
	ctx context.Context, number int, source *model.ObjectRef, offset, length uint64,
) (Part, error) {
	request := u.newRequest(uploadPartCopy)
	request.addQuery("partNumber", strconv.Itoa(number))
	u.client.addCopySource(request, source, length)
	if length != source.Size {
		request.addHeader("x-amz-copy-source-range", formatRange(offset, length))
	}
	var result struct{ ETag string }
	if _, err := u.client.store.sendForXML(ctx, request, &result); err != nil {
		return Part{}, u.client.classifyCopyError(ctx, source, err)
	}
	return Part{number, result.ETag, length}, nil
}

// Complete creates the version from parts, which are in order of their numbers. It returns
// status.Unsupported without Capabilities.ConditionalComplete.
func (u *MultipartUpload) Complete(ctx context.Context, parts []Part, condition Condition) (model.ObjectRef, error) {
	capabilities, err := u.client.prepareWrite(ctx, u.key, condition)
	if err != nil {
		return model.ObjectRef{}, err
	}
	if !capabilities.ConditionalComplete && !condition.Unconditional {
		return model.ObjectRef{}, status.Errorf(status.Unsupported,
			"upload %q: the store ignores conditions on CompleteMultipartUpload", u.key)
	}
	body, err := xml.Marshal(struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CompleteMultipartUpload"`
		Part    []Part
	}{Part: parts})
	if err != nil {
		return model.ObjectRef{}, err
	}
	request := u.newRequest(completeUpload)
	request.body = [][]byte{body}
	request.addHeader("content-type", "application/xml")
	request.extraTimeout = time.Duration(len(parts)) * completionTimeoutPerPart
	var result struct{ ETag string }
	response, err := u.client.sendWrite(ctx, request, condition)
	if err == nil {
		err = decodeXML(request, response, &result)
	}
	if err != nil {
		return model.ObjectRef{}, err
	}
	var size uint64
	for _, part := range parts {
		size += part.Size
	}
	return makeWrittenRef(request, response, result.ETag, size)
}

// Abort discards the parts.
func (u *MultipartUpload) Abort(ctx context.Context) error {
	_, err := u.client.store.send(ctx, u.newRequest(abortUpload))
	return err
}
