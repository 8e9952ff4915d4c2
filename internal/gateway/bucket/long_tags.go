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

// maxTagHeaderBytes leaves room for the other headers within the limit of 8 KB. It fits any tags without escapes.
const maxTagHeaderBytes = 4096

var optionalEscapeRemover = strings.NewReplacer("%2F", "/", "%3A", ":", "%40", "@", "%20", "+")

// formatTagHeader returns the value of x-amz-tagging for tags, and whether a request has room for it.
func formatTagHeader(tags string) (value string, fits bool) {
	if len(tags) > maxTagHeaderBytes {
		tags = optionalEscapeRemover.Replace(tags)
	}
	return tags, len(tags) <= maxTagHeaderBytes
}

// PutLongTags gives the new version written those tags of metadata that its write had no room for.
// The version exists in any case, so a failure is only logged.
func (c *Client) PutLongTags(ctx context.Context, written *model.ObjectRef, metadata *Metadata) {
	if _, fits := formatTagHeader(metadata.Tags); fits {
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
