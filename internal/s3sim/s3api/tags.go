package s3api

import (
	"encoding/xml"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"duplexfs.dev/duplexfs/internal/s3sim/objects"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

const (
	maxTagCount       = 10
	maxTagKeyLength   = 128
	maxTagValueLength = 256
)

func parseTagHeader(header string) ([]objects.Pair, error) {
	if header == "" {
		return nil, nil
	}
	parameters, err := url.ParseQuery(header)
	if err != nil {
		return nil, s3error.InvalidArgument.Errorf("x-amz-tagging is not a URL query: %v.", err)
	}
	var tags []objects.Pair
	for key, values := range parameters {
		for _, value := range values {
			tags = append(tags, objects.Pair{Key: key, Value: value})
		}
	}
	return normalizeTags(tags)
}

func parseTagDocument(document []byte) ([]objects.Pair, error) {
	var request struct {
		XMLName xml.Name       `xml:"Tagging"`
		Tags    []objects.Pair `xml:"TagSet>Tag"`
	}
	if err := decodeXML(document, &request); err != nil {
		return nil, err
	}
	return normalizeTags(request.Tags)
}

// normalizeTags validates tags and sorts them by key.
func normalizeTags(tags []objects.Pair) ([]objects.Pair, error) {
	if len(tags) > maxTagCount {
		return nil, s3error.InvalidTag.Errorf("The object has %d tags, expected at most %d.", len(tags), maxTagCount)
	}
	slices.SortFunc(tags, func(a, b objects.Pair) int { return strings.Compare(a.Key, b.Key) })
	for index, tag := range tags {
		if tag.Key == "" || utf8.RuneCountInString(tag.Key) > maxTagKeyLength ||
			utf8.RuneCountInString(tag.Value) > maxTagValueLength {
			return nil, s3error.InvalidTag.Errorf("A tag needs a key of 1 to %d characters and a value of at most %d.",
				maxTagKeyLength, maxTagValueLength)
		}
		if index > 0 && tag.Key == tags[index-1].Key {
			return nil, s3error.InvalidTag.Errorf("The tag key %q occurs twice.", tag.Key)
		}
	}
	return tags, nil
}

func (x *exchange) getTags() error {
	version, err := x.findObject(false)
	if err != nil {
		return err
	}
	document := newXMLWriter("Tagging", xmlNamespace).openElement("TagSet")
	for _, tag := range version.Tags {
		document.openElement("Tag").addText("Key", tag.Key).addText("Value", tag.Value).closeElement()
	}
	return x.writeXML(http.StatusOK, document)
}

func (x *exchange) putTags() error {
	tags, err := parseTagDocument(x.document)
	if err != nil {
		return err
	}
	return x.replaceTags(tags, http.StatusOK)
}

func (x *exchange) deleteTags() error { return x.replaceTags(nil, http.StatusNoContent) }

func (x *exchange) replaceTags(tags []objects.Pair, status int) (err error) {
	mutation := x.newMutation(objects.SetTags, x.key, objects.NoEvent)
	mutation.Version = &objects.Version{Tags: tags}
	if mutation.Selector, err = parseSelector(x.key, x.query); err != nil {
		return err
	}
	summary, err := x.Backend.Mutate(x.ctx, mutation)
	if err != nil {
		return err
	}
	x.setVersionHeader(&summary)
	return x.writeStatus(status)
}
