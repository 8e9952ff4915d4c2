package bucket

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// This file finds the server-side copies that a store corrupts.

// CanCopyObjects reports whether CopyObject is safe for an export.
func (c Capabilities) CanCopyObjects() bool { return c.ConditionalCopy && c.CopiesGzipBodies }

// CanCopyParts reports whether UploadPartCopy from source gives the right bytes in an upload with metadata.
func (c *Client) CanCopyParts(ctx context.Context, source *model.ObjectRef, metadata *Metadata) (bool, error) {
	if capabilities, _ := c.GetCapabilities(); !capabilities.CopiesGzipBodies || capabilities.CopiesEncryptedParts {
		return capabilities.CopiesGzipBodies, nil
	}
	if metadata.IsEncrypted() || c.config.Encryption.Method != "" {
		return false, nil
	}
	object, err := c.Head(ctx, source.Key, source.Version)
	if status.Is(err, status.NotFound) {
		return false, nil // the read reports the loss
	}
	return err == nil && object.Refusal == nil && !object.Metadata.IsEncrypted(), err
}

// runCopyTest returns an error only for an outage: exports work without copies, so a test that keeps failing must not
// stop the gateway. HTTP 500 is a result only if a plain write succeeds after it. The second round covers an outage
// that ended just before that write.
func (p *prober) runCopyTest(ctx context.Context, test func(context.Context) (bool, error)) (bool, error) {
	for range 2 {
		result, err := retryTest(ctx, func() (bool, error) { return test(ctx) })
		if !IsTransient(err) {
			return result, nil
		}
		if failure, isFailure := errors.AsType[*Error](err); isFailure &&
			failure.HTTPStatus == http.StatusInternalServerError {
			_, err = p.replaceObject(ctx, nil)
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}

func (p *prober) copiesEncryptedParts(ctx context.Context) (bool, error) {
	return p.isCopiedIntact(ctx, &Metadata{Headers: map[string]string{encryptionHeader: "AES256"}}, []byte(rand.Text()))
}

// copiesGzipBodies uses a text type, for which SeaweedFS takes a gzip body for its own compression.
// It is also true of a store that refuses the copy.
func (p *prober) copiesGzipBodies(ctx context.Context) (bool, error) {
	var body bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&body, gzip.NoCompression) // the level is valid
	_, err := writer.Write([]byte(strings.Repeat(rand.Text(), 160)))
	if err = errors.Join(err, writer.Close()); err != nil {
		return false, err
	}
	isIntact, err := p.isCopiedIntact(ctx, &Metadata{ContentType: "text/plain"}, body.Bytes())
	return isIntact || isRefused(err) || status.Is(err, status.Unsupported), err
}

// isCopiedIntact writes body and copies it as a part. It is also true of a store that refuses metadata.
func (p *prober) isCopiedIntact(ctx context.Context, metadata *Metadata, body []byte) (bool, error) {
	source, err := p.replaceBody(ctx, metadata, body)
	if isRefused(err) || status.Is(err, status.Unsupported) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	upload, err := p.client.CreateUpload(ctx, p.key, metadata)
	if err != nil {
		return false, err
	}
	var written model.ObjectRef
	part, err := upload.CopyPart(ctx, 1, &source, 0, source.Size)
	if err == nil {
		written, err = upload.Complete(ctx, []Part{part}, Condition{ETag: source.ETag})
	}
	if err != nil {
		_ = upload.Abort(ctx) // the bucket's lifecycle rule removes what is left
		if status.Is(err, status.Stale) {
			err = errProbeObjectChanged
		}
		return false, err
	}
	// A corrupt version can fail every read. The reads of source tell that from an outage.
	for range maxAttemptCount {
		if _, actual, err := p.client.Get(ctx, p.key, written.Version); err == nil {
			return bytes.Equal(body, actual), nil
		}
		if _, _, err := p.client.Get(ctx, p.key, source.Version); err != nil {
			return false, err
		}
	}
	return false, nil
}
