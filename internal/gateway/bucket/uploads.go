package bucket

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

var listUploads = newRetriedOperation("ListMultipartUploads", http.MethodGet, status.InvalidArgument)

// ScanUploads calls visit with the key of each multipart upload in progress, and returns its first error.
func (c *Client) ScanUploads(ctx context.Context, visit func(key string) error) error {
	return c.scanUploadsWithPrefix(ctx, "", visit)
}

// HasUploads reports whether key has a multipart upload in progress.
func (c *Client) HasUploads(ctx context.Context, key string) (hasUploads bool, err error) {
	err = c.scanUploadsWithPrefix(ctx, key, func(candidate string) error {
		hasUploads = hasUploads || candidate == key
		return nil
	})
	return hasUploads, err
}

func (c *Client) scanUploadsWithPrefix(ctx context.Context, prefix string, visit func(key string) error) error {
	for keyMarker, uploadMarker := "", ""; ; {
		request := c.newBucketRequest(listUploads, "")
		request.addSubresource("uploads")
		request.addQuery("encoding-type", "url")
		request.addQuery("prefix", c.config.Prefix+prefix)
		request.addQuery("key-marker", keyMarker)
		request.addQuery("upload-id-marker", uploadMarker)
		var page struct {
			Keys               []string `xml:"Upload>Key"`
			EncodingType       string
			IsTruncated        bool
			NextKeyMarker      string
			NextUploadIDMarker string `xml:"NextUploadIdMarker"`
		}
		if _, err := c.store.sendForXML(ctx, request, &page); err != nil {
			return err
		}
		decodeKey := func(key string) string {
			if decoded, err := url.QueryUnescape(key); err == nil && page.EncodingType == "url" {
				return decoded
			}
			return key
		}
		for _, key := range page.Keys {
			if err := visit(strings.TrimPrefix(decodeKey(key), c.config.Prefix)); err != nil {
				return err
			}
		}
		if !page.IsTruncated {
			return nil
		}
		nextKeyMarker := decodeKey(page.NextKeyMarker)
		if nextKeyMarker == "" || nextKeyMarker == keyMarker && page.NextUploadIDMarker == uploadMarker {
			return newTransportError(request, true, errors.New("truncated page has no new marker"))
		}
		keyMarker, uploadMarker = nextKeyMarker, page.NextUploadIDMarker
	}
}
