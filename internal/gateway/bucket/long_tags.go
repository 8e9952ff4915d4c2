package bucket

import (
	"context"
	"crypto/md5"
	"encoding/xml"
	"log/slog"
	"maps"
	"net/url"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
)

const (
	// maxHeaderBytes is Amazon's limit for the headers of a write.
	maxHeaderBytes = 8 << 10
	// reservedHeaderBytes covers those that follow the tags: a signature, a session token, a condition and the encryption.
	reservedHeaderBytes = 2 << 10
	headerFramingBytes  = len(": \r\n")
)

var optionalEscapeRemover = strings.NewReplacer("%2F", "/", "%3A", ":", "%40", "@", "%20", "+")

// addTags follows the other metadata of r, and reports whether r has room for tags.
func (r *request) addTags(tags string) (fits bool) {
	freeBytes := maxHeaderBytes - reservedHeaderBytes
	for _, header := range r.headers {
		freeBytes -= len(header.name) + len(header.value) + headerFramingBytes
	}
	if len(tags) > freeBytes {
		tags = optionalEscapeRemover.Replace(tags)
	}
	if len(tags) > freeBytes {
		return false
	}
	r.addHeader("x-amz-tagging", tags)
	return true
}

// PutLongTags gives the new version written those tags of metadata that its write had no room for.
// The version exists in any case, so a failure is only logged.
func (c *Client) PutLongTags(ctx context.Context, written *model.ObjectRef, metadata *Metadata) {
	if !metadata.hasOmittedTags {
		return
	}
	if _, err := retryTest(ctx, func() (bool, error) { return true, c.putTags(ctx, written, metadata.Tags) }); err != nil {
		slog.Error("a new version lacks the tags of the previous one", "key", written.Key,
			"version", written.Version, "error", err)
	}
}

func (c *Client) putTags(ctx context.Context, object *model.ObjectRef, tags string) error {
	values, err := url.ParseQuery(tags)
	if err != nil {
		return err
	}
	type tag struct{ Key, Value string }
	var document struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ Tagging"`
		Tags    []tag    `xml:"TagSet>Tag"`
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		document.Tags = append(document.Tags, tag{key, values.Get(key)})
	}
	body, err := xml.Marshal(document)
	if err != nil {
		return err
	}
	request := c.newRequest(putObjectTagging, object.Key)
	request.addSubresource("tagging")
	request.addQuery("versionId", string(object.Version))
	request.body = [][]byte{body}
	request.addChecksum("content-md5", md5.New())
	_, err = c.store.send(ctx, request)
	return err
}
