package bucket

import (
	"encoding/xml"
	"fmt"
	"net/url"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/model"
)

type listDocument struct {
	XMLName               xml.Name
	EncodingType          string
	IsTruncated           bool
	NextContinuationToken string
	NextKeyMarker         string
	NextVersionIDMarker   model.VersionID `xml:"NextVersionIdMarker"`
	Prefixes              []string        `xml:"CommonPrefixes>Prefix"`
	// Items keeps Version and DeleteMarker elements in document order, which is their only ranking.
	Items []struct {
		XMLName      xml.Name
		Key          string
		VersionID    model.VersionID `xml:"VersionId"`
		IsLatest     bool
		LastModified time.Time
		ETag         string
		Size         uint64
	} `xml:",any"`
}

// decodePage decodes the response of either listing call, and removes prefix from its keys.
func decodePage(body []byte, prefix string) (*Page, error) {
	var document listDocument
	err := xml.Unmarshal(body, &document)
	if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(document.XMLName.Local, "List") {
		return nil, fmt.Errorf("unexpected root element %q", document.XMLName.Local)
	}
	decodeKey := func(key string) string {
		if document.EncodingType == "url" && err == nil {
			key, err = url.QueryUnescape(key)
		}
		return strings.TrimPrefix(key, prefix)
	}
	page := &Page{
		IsTruncated:           document.IsTruncated,
		NextContinuationToken: document.NextContinuationToken,
		NextKeyMarker:         decodeKey(document.NextKeyMarker),
		NextVersionMarker:     document.NextVersionIDMarker,
	}
	for _, commonPrefix := range document.Prefixes {
		page.Prefixes = append(page.Prefixes, decodeKey(commonPrefix))
	}
	for _, item := range document.Items {
		if name := item.XMLName.Local; name == "Contents" || name == "Version" || name == "DeleteMarker" {
			ref := model.ObjectRef{Key: decodeKey(item.Key), Version: item.VersionID, ETag: quoteETag(item.ETag), Size: item.Size}
			page.Versions = append(page.Versions, Version{Object{ObjectRef: ref, LastModified: item.LastModified}, item.IsLatest || name == "Contents", name == "DeleteMarker"})
		}
	}
	return page, err
}
