package s3api

import (
	"encoding/base64"
	"net/http"
	"strconv"

	"duplexfs.dev/duplexfs/internal/s3sim/backend"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

const maxPageSize = 1000

// parseCount returns the query parameter name, reduced to limit.
func (x *exchange) parseCount(name string, fallback, limit int) (int, error) {
	if !x.query.Has(name) {
		return fallback, nil
	}
	count, err := strconv.ParseUint(x.query.Get(name), 10, 31)
	if err != nil {
		return 0, s3error.InvalidArgument.Errorf("%s is %q, expected a non-negative 32-bit integer.", name, x.query.Get(name))
	}
	return min(int(count), limit), nil
}

// page is a listing response under construction.
type page struct {
	*xmlWriter
	entries     []objects.ListEntry
	isTruncated bool
	isEncoded   bool
}

// startPage completes and runs query, and writes the elements that all listings share.
func (x *exchange) startPage(root string, query backend.ListQuery) (*page, error) {
	bucketElement, limitElement, limitParameter := "Name", "MaxKeys", "max-keys"
	if query.Listing == objects.Uploads {
		bucketElement, limitElement, limitParameter = "Bucket", "MaxUploads", "max-uploads"
	}
	encoding := x.query.Get("encoding-type")
	if encoding != "" && encoding != "url" {
		return nil, s3error.InvalidArgument.Errorf("encoding-type is %q, expected url.", encoding)
	}
	var err error
	if query.Limit, err = x.parseCount(limitParameter, maxPageSize, maxPageSize); err != nil {
		return nil, err
	}
	query.Prefix, query.Delimiter = x.query.Get("prefix"), x.query.Get("delimiter")
	entries, isTruncated, err := x.Backend.List(x.ctx, x.bucket, query)
	if err != nil {
		return nil, err
	}
	result := &page{newXMLWriter(root, xmlNamespace), entries, isTruncated, encoding != ""}
	// AWS SDKs do not decode the Prefix of ListObjects.
	if x.operation.name != "ListObjects" {
		query.Prefix = result.encodeKey(query.Prefix)
	}
	result.addText(bucketElement, x.bucketName).addText("Prefix", query.Prefix).addOptionalText("Delimiter",
		result.encodeKey(query.Delimiter))
	result.addNumber(limitElement, int64(query.Limit)).addOptionalText("EncodingType", encoding).addBool("IsTruncated",
		isTruncated)
	return result, nil
}

func (p *page) encodeKey(key string) string {
	if p.isEncoded {
		return objects.EncodeKey(key)
	}
	return key
}

func (p *page) getLastEntry() *objects.ListEntry { return &p.entries[len(p.entries)-1] }

// finishPage writes the entries, using addEntry for those that are not common prefixes.
func (x *exchange) finishPage(result *page, addEntry func(*objects.ListEntry)) error {
	for index := range result.entries {
		if entry := &result.entries[index]; !entry.IsPrefix {
			addEntry(entry)
		}
	}
	for index := range result.entries {
		if entry := &result.entries[index]; entry.IsPrefix {
			result.openElement("CommonPrefixes").addText("Prefix", result.encodeKey(entry.Key)).closeElement()
		}
	}
	return x.writeXML(http.StatusOK, result.xmlWriter)
}

// openEntry starts the element name for a version or a delete marker.
func (p *page) openEntry(name string, entry *objects.ListEntry, withOwner bool) *xmlWriter {
	p.openElement(name).addText("Key", p.encodeKey(entry.Key)).addTime("LastModified", entry.Summary.Modified)
	if entry.Summary.Kind == objects.Object {
		p.addETag(entry.Summary.ETag).addNumber("Size", entry.Summary.Size).addStorageClass(&entry.Summary)
	}
	if withOwner {
		p.addOwner("Owner")
	}
	return p.xmlWriter
}

func (x *exchange) listObjects() error {
	result, err := x.startPage("ListBucketResult", backend.ListQuery{AfterKey: x.query.Get("marker")})
	if err != nil {
		return err
	}
	result.addText("Marker", result.encodeKey(x.query.Get("marker")))
	if result.isTruncated && x.query.Get("delimiter") != "" {
		result.addText("NextMarker", result.encodeKey(result.getLastEntry().Key))
	}
	return x.finishPage(result, func(entry *objects.ListEntry) {
		result.openEntry("Contents", entry, true).closeElement()
	})
}

func (x *exchange) listObjectsV2() error {
	query := backend.ListQuery{AfterKey: x.query.Get("start-after")}
	token := x.query.Get("continuation-token")
	if token != "" {
		lastKey, err := base64.StdEncoding.DecodeString(token)
		if err != nil {
			return s3error.InvalidArgument.Errorf("The continuation token %q is not valid.", token)
		}
		query.AfterKey = string(lastKey)
	}
	result, err := x.startPage("ListBucketResult", query)
	if err != nil {
		return err
	}
	result.addNumber("KeyCount", int64(len(result.entries))).addOptionalText("StartAfter",
		result.encodeKey(x.query.Get("start-after")))
	if x.query.Has("continuation-token") {
		result.addText("ContinuationToken", token)
	}
	if result.isTruncated {
		result.addText("NextContinuationToken", base64.StdEncoding.EncodeToString([]byte(result.getLastEntry().Key)))
	}
	withOwner := x.query.Get("fetch-owner") == "true"
	return x.finishPage(result, func(entry *objects.ListEntry) {
		result.openEntry("Contents", entry, withOwner).closeElement()
	})
}

// addMarkers writes the position of a version or upload listing. idElement names its id marker.
func (p *page) addMarkers(keyMarker, idElement, idMarker string) {
	p.addText("KeyMarker", p.encodeKey(keyMarker)).addText(idElement, idMarker)
	if !p.isTruncated {
		return
	}
	last := p.getLastEntry()
	if p.addText("NextKeyMarker", p.encodeKey(last.Key)); !last.IsPrefix {
		p.addText("Next"+idElement, objects.FormatID(last.Key, last.Summary.GetSelector()))
	}
}

// resolveVersionMarker returns the ListQuery.AfterRank of a version-id-marker.
func (x *exchange) resolveVersionMarker(key, marker string) (objects.Rank, error) {
	if marker == "" {
		return 0, nil
	}
	selector, isWellFormed := objects.ParseID(key, marker)
	if key == "" || !isWellFormed {
		return 0, s3error.InvalidArgument.Errorf("version-id-marker %q is not valid with key-marker %q.", marker, key)
	}
	if selector == objects.NullVersion {
		version, err := x.Backend.GetVersion(x.ctx, &objects.GetRequest{Name: x.bucket.GetName(key), Selector: selector})
		if version != nil {
			return version.Summary.Rank, nil
		}
		// The rank of a deleted null version is unknown, so the key is listed again from its start.
		return objects.Rank(objects.MissingVersion), err
	}
	return objects.Rank(selector), nil
}

func (x *exchange) listVersions() error {
	keyMarker, versionMarker := x.query.Get("key-marker"), x.query.Get("version-id-marker")
	rank, err := x.resolveVersionMarker(keyMarker, versionMarker)
	if err != nil {
		return err
	}
	result, err := x.startPage("ListVersionsResult", backend.ListQuery{
		Listing: objects.AllVersions, AfterKey: keyMarker, AfterRank: rank,
	})
	if err != nil {
		return err
	}
	result.addMarkers(keyMarker, "VersionIdMarker", versionMarker)
	previousKey := keyMarker
	return x.finishPage(result, func(entry *objects.ListEntry) {
		element := "Version"
		if entry.Summary.Kind == objects.DeleteMarker {
			element = "DeleteMarker"
		}
		result.openEntry(element, entry, true).addText("VersionId", objects.FormatID(entry.Key, entry.Summary.GetSelector()))
		result.addBool("IsLatest", entry.Key != previousKey).closeElement()
		previousKey = entry.Key
	})
}

func (x *exchange) listUploads() error {
	query := backend.ListQuery{Listing: objects.Uploads, AfterKey: x.query.Get("key-marker")}
	uploadMarker := x.query.Get("upload-id-marker")
	if query.AfterKey != "" && uploadMarker != "" {
		selector, _ := objects.ParseID(query.AfterKey, uploadMarker)
		query.AfterRank = objects.Rank(selector)
	}
	result, err := x.startPage("ListMultipartUploadsResult", query)
	if err != nil {
		return err
	}
	result.addMarkers(query.AfterKey, "UploadIdMarker", uploadMarker)
	return x.finishPage(result, func(entry *objects.ListEntry) {
		result.openElement("Upload").addText("Key", result.encodeKey(entry.Key)).addText("UploadId",
			objects.FormatID(entry.Key, entry.Summary.GetSelector()))
		result.addOwner("Initiator").addOwner("Owner").addStorageClass(&entry.Summary).addTime("Initiated",
			entry.Summary.Modified).closeElement()
	})
}
