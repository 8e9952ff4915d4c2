package bucket

import (
	"errors"
	"fmt"
	"html"
	"net/url"
	"strconv"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
)

const maxElementDepth = 16

// xmlScanner reads the subset of XML that listings use: elements with either text or children.
// encoding/xml would limit the import of a large bucket; see journal/decisions/bucket-client.md.
type xmlScanner struct {
	remaining string
	depth     int
	err       error
}

// scanContent consumes the content and the end tag of the element name, and returns its text. It
// calls visitChild after the start tag of each child, and skips the child if that returns false.
// Empty-element tags are skipped. visitChild may be nil.
func (s *xmlScanner) scanContent(name string, visitChild func(name string) bool) string {
	s.depth++
	for s.err == nil {
		text, rest, _ := strings.Cut(s.remaining, "<")
		tag, rest, isComplete := strings.Cut(rest, ">")
		s.remaining = rest
		switch {
		case !isComplete || tag == "" || tag[0] == '!' || s.depth > maxElementDepth:
			s.err = fmt.Errorf("element %q is truncated or malformed", name)
		case tag[0] == '/':
			if s.depth--; tag[1:] != name {
				s.err = fmt.Errorf("element %q ends with <%s>", name, tag)
			}
			return text
		case tag[len(tag)-1] != '/':
			if child, _, _ := strings.Cut(tag, " "); visitChild == nil || !visitChild(child) {
				s.scanContent(child, nil)
			}
		}
	}
	return ""
}

// scanText returns a copy, so that a retained key does not retain the page.
func (s *xmlScanner) scanText(name string) string {
	text := s.scanContent(name, nil)
	if strings.Contains(text, "&") {
		return html.UnescapeString(text)
	}
	return strings.Clone(text)
}

func (s *xmlScanner) recordError(err error) {
	if s.err == nil {
		s.err = err
	}
}

func (s *xmlScanner) scanVersion(element string) Version {
	version := Version{IsLatest: element == "Contents", IsDeleteMarker: element == "DeleteMarker"}
	s.scanContent(element, func(name string) bool {
		var err error
		switch name {
		case "Key":
			version.Key = s.scanText(name)
		case "VersionId":
			version.Version = model.VersionID(s.scanText(name))
		case "ETag":
			version.ETag = quoteETag(s.scanText(name))
		case "IsLatest":
			version.IsLatest, err = strconv.ParseBool(s.scanContent(name, nil))
		case "Size":
			version.Size, err = strconv.ParseUint(s.scanContent(name, nil), 10, 64)
		case "LastModified":
			version.LastModified, err = time.Parse(time.RFC3339, s.scanContent(name, nil))
		default:
			return false
		}
		s.recordError(err)
		return true
	})
	return version
}

// scanPage keeps versions and delete markers in document order, which is their only ranking.
func (s *xmlScanner) scanPage(root string, page *Page) (isURLEncoded bool) {
	visitPrefix := func(name string) bool {
		if name == "Prefix" {
			page.Prefixes = append(page.Prefixes, s.scanText(name))
		}
		return name == "Prefix"
	}
	s.scanContent(root, func(name string) bool {
		switch name {
		case "Contents", "Version", "DeleteMarker":
			page.Versions = append(page.Versions, s.scanVersion(name))
		case "CommonPrefixes":
			s.scanContent(name, visitPrefix)
		case "EncodingType":
			isURLEncoded = s.scanText(name) == "url"
		case "IsTruncated":
			var err error
			page.IsTruncated, err = strconv.ParseBool(s.scanText(name))
			s.recordError(err)
		case "NextContinuationToken":
			page.NextContinuationToken = s.scanText(name)
		case "NextKeyMarker":
			page.NextKeyMarker = s.scanText(name)
		case "NextVersionIdMarker":
			page.NextVersionMarker = model.VersionID(s.scanText(name))
		default:
			return false
		}
		return true
	})
	return isURLEncoded
}

// decodePage decodes the response of either listing call, and removes prefix from its keys.
func decodePage(body []byte, prefix string) (*Page, error) {
	_, document, _ := strings.Cut(string(body), "<List")
	rootTag, document, hasRoot := strings.Cut(document, ">")
	if !hasRoot {
		return nil, errors.New("the response is not a listing")
	}
	scanner := xmlScanner{remaining: document}
	page := &Page{Versions: make([]Version, 0, strings.Count(document, "Key>")/2)}
	isURLEncoded := scanner.scanPage(strings.Fields("List" + rootTag)[0], page)
	decodeKey := func(key *string) {
		if isURLEncoded {
			var err error
			*key, err = url.QueryUnescape(*key)
			scanner.recordError(err)
		}
		*key = strings.TrimPrefix(*key, prefix)
	}
	decodeKey(&page.NextKeyMarker)
	for index := range page.Versions {
		decodeKey(&page.Versions[index].Key)
	}
	for index := range page.Prefixes {
		decodeKey(&page.Prefixes[index])
	}
	return page, scanner.err
}

// scanCopyETag returns the ETag in the response of CopyObject, or "" if that is not in the subset of xmlScanner.
// encoding/xml took 2.4% of the CPU time of a directory move for it.
func scanCopyETag(body []byte) (etag string) {
	const root = "CopyObjectResult"
	_, document, _ := strings.Cut(string(body), "<"+root)
	_, document, _ = strings.Cut(document, ">")
	scanner := xmlScanner{remaining: document}
	scanner.scanContent(root, func(name string) bool {
		if name == "ETag" {
			etag = scanner.scanText(name)
		}
		return name == "ETag"
	})
	if scanner.err != nil {
		return ""
	}
	return etag
}
