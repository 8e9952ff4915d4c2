package bucket

import (
	"context"
	"encoding/base64"
	"errors"
	"hash"
	"hash/crc32"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// signatureLifetime is how long after Condition.IssuedAt the store accepts the start of a write.
	signatureLifetime = 5 * time.Second
	// storeIdleTimeout is how long S3 keeps a request whose body has stalled.
	storeIdleTimeout = 20 * time.Second

	// WriteLifetime bounds a write whose outcome is unknown. It cannot take effect later than this
	// after its call returned, or after its process lost the authority that IssuedAt records.
	WriteLifetime = signatureLifetime + storeIdleTimeout
	// MaxIssueAge is the age of Condition.IssuedAt up to which a write has time to reach the store.
	MaxIssueAge = time.Second

	// minCopyBytesPerSecond is the server-side copy rate that extends the timeout of a copy.
	minCopyBytesPerSecond = 8 << 20
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Condition guards a write. A write whose condition does not hold returns status.Stale.
type Condition struct {
	// ETag is that of the version to replace. Empty requires that the key has no current object.
	ETag string
	// Unconditional disregards ETag.
	Unconditional bool
	// IssuedAt is a clock.Now() at which the caller was entitled to write; 0 means now. The signature
	// expires relative to it, so a process that was paused cannot send a write that is still valid.
	IssuedAt time.Duration
	// IsByFormerOwner marks the creation of a conflict copy, which a cluster may write without owning the prefix.
	IsByFormerOwner bool
}

func (r *request) addCondition(condition Condition) {
	switch {
	case condition.Unconditional:
	case condition.ETag == "":
		r.addHeader("if-none-match", "*")
	default:
		r.addHeader("if-match", condition.ETag)
	}
}

// prepareWrite returns the capabilities. On a store whose If-Match passes for a deleted key it first
// checks that key exists. A delete in the remaining interval is overwritten, which loses no bytes.
func (c *Client) prepareWrite(ctx context.Context, key string, condition Condition) (Capabilities, error) {
	capabilities, err := c.GetCapabilities()
	if err == nil && !capabilities.IfMatchNeedsObject && condition.ETag != "" && !condition.Unconditional {
		if _, err = c.Head(ctx, key, ""); status.Is(err, status.NotFound) {
			err = status.Errorf(status.Stale, "write %q: the object to replace was deleted", key)
		}
	}
	return capabilities, err
}

// addChecksum adds a header with the digest of the body, which the store verifies.
func (r *request) addChecksum(name string, digest hash.Hash) {
	r.addHeader(name, base64.StdEncoding.EncodeToString(hashSegments(digest, r.body)))
}

func hashSegments(digest hash.Hash, segments [][]byte) []byte {
	for _, segment := range segments {
		digest.Write(segment)
	}
	return digest.Sum(nil)
}

// Put writes the concatenation of body to key. metadata may be nil.
func (c *Client) Put(
	ctx context.Context, key string, metadata *Metadata, condition Condition, body ...[]byte,
) (model.ObjectRef, error) {
	if _, err := c.prepareWrite(ctx, key, condition); err != nil {
		return model.ObjectRef{}, err
	}
	if err := c.recordMarker(ctx, key, metadata, condition); err != nil {
		return model.ObjectRef{}, err
	}
	request := c.newRequest(putObject, key)
	request.body = body
	request.addChecksum("x-amz-checksum-crc32c", crc32.New(castagnoliTable))
	request.addHeader("x-amz-sdk-checksum-algorithm", "CRC32C")
	c.addMetadata(request, metadata)
	request.addEncryption(c.config.Encryption)
	response, err := c.sendWrite(ctx, request, condition)
	if err != nil {
		return model.ObjectRef{}, err
	}
	return makeWrittenRef(request, response, response.header.Get("Etag"), uint64(request.countBodyBytes()))
}

// Copy writes the bytes and tags of source, at most 5 GB, to key. A nil metadata keeps the content
// headers and user metadata of source. It returns status.Unsupported without Capabilities.ConditionalCopy.
func (c *Client) Copy(
	ctx context.Context, key string, source *model.ObjectRef, metadata *Metadata, condition Condition,
) (model.ObjectRef, error) {
	capabilities, err := c.prepareWrite(ctx, key, condition)
	if err != nil {
		return model.ObjectRef{}, err
	}
	if !capabilities.ConditionalCopy && !condition.Unconditional {
		return model.ObjectRef{}, status.Errorf(status.Unsupported,
			"copy to %q: the store ignores conditions on CopyObject", key)
	}
	request := c.newRequest(copyObject, key)
	c.addCopySource(request, source, source.Size)
	if metadata != nil {
		request.addHeader("x-amz-metadata-directive", "REPLACE")
		if metadata.ReplacesTags {
			request.addHeader("x-amz-tagging-directive", "REPLACE")
		}
		c.addMetadata(request, metadata)
	}
	request.addEncryption(c.config.Encryption)
	var result struct{ ETag string }
	response, err := c.sendWrite(ctx, request, condition)
	if err == nil {
		result.ETag = scanCopyETag(response.body)
	}
	if err == nil && result.ETag == "" {
		err = decodeXML(request, response, &result)
	}
	if err != nil {
		return model.ObjectRef{}, c.classifyCopyError(ctx, source, err)
	}
	return makeWrittenRef(request, response, result.ETag, source.Size)
}

func (c *Client) addCopySource(request *request, source *model.ObjectRef, length uint64) {
	value := appendEscaped(nil, c.config.Bucket+"/"+c.config.Prefix+source.Key, true)
	if source.Version != "" {
		value = appendEscaped(append(value, "?versionId="...), string(source.Version), false)
	}
	request.addHeader("x-amz-copy-source", string(value))
	if isOverwritable(source) {
		request.addHeader("x-amz-copy-source-if-match", source.ETag)
	}
	request.extraTimeout = time.Duration(length) * (time.Second / minCopyBytesPerSecond)
}

func makeWrittenRef(request *request, response *response, etag string, size uint64) (model.ObjectRef, error) {
	if etag == "" {
		return model.ObjectRef{}, newTransportError(request, true, errors.New("response has no ETag"))
	}
	// Caches keep the result, which must not retain the whole head.
	version, etag := model.VersionID(strings.Clone(string(getVersionID(response.header)))), strings.Clone(etag)
	return model.ObjectRef{Key: request.subject, Version: version, ETag: quoteETag(etag), Size: size}, nil
}
