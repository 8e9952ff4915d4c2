package s3api

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/backend"
	"duplexfs.dev/duplexfs/internal/s3sim/http1"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

// byteRange is a range of an object.
type byteRange struct{ offset, length int64 }

func parseSelector(key string, query http1.Fields) (objects.Selector, error) {
	if !query.Has("versionId") {
		return objects.CurrentVersion, nil
	}
	selector, isWellFormed := objects.ParseID(key, query.Get("versionId"))
	if !isWellFormed {
		return 0, s3error.InvalidArgument.Errorf("The version id %q is not valid.", query.Get("versionId"))
	}
	return selector, nil
}

// findObject returns the version that the request names.
func (x *exchange) findObject(withBody bool) (*objects.Version, error) {
	selector, err := parseSelector(x.key, x.query)
	if err != nil {
		return nil, err
	}
	version, err := x.Backend.GetVersion(x.ctx, &objects.GetRequest{
		Name: x.bucket.GetName(x.key), Selector: selector, WithBody: withBody,
	})
	if err != nil {
		return nil, err
	}
	if version != nil {
		x.setVersionHeader(&version.Summary)
		x.setHeader("Last-Modified", formatHTTPTime(version.Summary.Modified))
		if version.Summary.Kind == objects.DeleteMarker {
			x.setHeader("x-amz-delete-marker", "true")
		}
	}
	return version, backend.DescribeFailure(objects.CheckIsObject(version, selector))
}

func checkNotArchived(version *objects.Version) error {
	if slices.Contains(archiveClasses, version.Summary.StorageClass) {
		return s3error.InvalidObjectState.Errorf("The operation is not valid for the storage class %s.",
			version.Summary.StorageClass)
	}
	return nil
}

// evaluateReadConditions applies the headers If-Match and so on, each after prefix, as in RFC 9110.
func (x *exchange) evaluateReadConditions(prefix string, summary *objects.Summary) (holds, isModified bool) {
	evaluate := func(etagHeader, timeHeader string, fallback bool) (isUnchanged bool) {
		if etags := x.getHeader(prefix + etagHeader); etags != "" {
			return slices.ContainsFunc(strings.Split(etags, ","), func(etag string) bool {
				return etag == "*" || unquoteETag(etag) == summary.ETag
			})
		}
		if text := x.getHeader(prefix + timeHeader); text != "" {
			if since, err := http.ParseTime(text); err == nil {
				return summary.Modified/int64(time.Second) <= since.Unix()
			}
		}
		return fallback
	}
	return evaluate("If-Match", "If-Unmodified-Since", true), !evaluate("If-None-Match", "If-Modified-Since", false)
}

// parseRange returns nil for a header that Amazon S3 ignores: absent, malformed or multiple ranges.
func parseRange(header string, size int64) (*byteRange, error) {
	specifier, isBytes := strings.CutPrefix(header, "bytes=")
	firstText, lastText, hasDash := strings.Cut(specifier, "-")
	if !isBytes || !hasDash {
		return nil, nil
	}
	first, firstError := strconv.ParseUint(firstText, 10, 63)
	last, lastError := strconv.ParseUint(lastText, 10, 63)
	start, end := int64(first), size
	switch {
	case firstText == "" && lastError == nil:
		start = max(size-int64(last), 0)
	case firstError == nil && lastText == "":
	case firstError == nil && lastError == nil && first <= last:
		end = min(int64(last), size-1) + 1
	default:
		return nil, nil
	}
	if start >= end {
		return nil, s3error.InvalidRange.Errorf("The range %q is not satisfiable for %d bytes.", header, size)
	}
	return &byteRange{start, end - start}, nil
}

// selectRange returns the requested range, or nil for the whole object, and its checksum if known.
func (x *exchange) selectRange(version *objects.Version) (*byteRange, string, error) {
	if !x.query.Has("partNumber") {
		selected, err := parseRange(x.getHeader("Range"), version.Summary.Size)
		if selected != nil && selected.length < version.Summary.Size {
			return selected, "", nil
		}
		return selected, formatChecksum(version), err
	}
	number, err := x.parsePartNumber()
	switch {
	case err != nil:
		return nil, "", err
	case x.getHeader("Range") != "":
		return nil, "", s3error.InvalidRequest.Errorf("A request cannot have both Range and partNumber.")
	case number > max(len(version.Parts), 1):
		return nil, "", s3error.InvalidPartNumber.Errorf("The object has no part %d.", number)
	case len(version.Parts) == 0:
		return nil, formatChecksum(version), nil
	}
	selected := &byteRange{length: version.Parts[number-1].Size}
	for _, part := range version.Parts[:number-1] {
		selected.offset += part.Size
	}
	x.setHeader("x-amz-mp-parts-count", strconv.Itoa(len(version.Parts)))
	return selected, encodeDigest(version.Parts[number-1].Digest), nil
}

// getObject serves GetObject and HeadObject.
func (x *exchange) getObject() error {
	if x.getHeader(encryptionHeader) != "" {
		return s3error.InvalidArgument.Errorf("x-amz-server-side-encryption is not valid in a read request.")
	}
	withBody := x.request.Method == http.MethodGet
	version, err := x.findObject(withBody)
	if err != nil {
		return err
	}
	x.setETagHeader(version.Summary.ETag)
	switch holds, isModified := x.evaluateReadConditions("", &version.Summary); {
	case !holds:
		return backend.DescribeFailure(s3error.PreconditionFailed)
	case !isModified:
		return x.writeStatus(http.StatusNotModified)
	}
	if err := checkNotArchived(version); err != nil && withBody {
		return err
	}
	selected, checksum, err := x.selectRange(version)
	if err != nil {
		return err
	}

	status := http.StatusOK
	if selected == nil {
		selected = &byteRange{0, version.Summary.Size}
	} else {
		status = http.StatusPartialContent
		x.setHeader("Content-Range",
			fmt.Sprintf("bytes %d-%d/%d", selected.offset, selected.offset+selected.length-1, version.Summary.Size))
	}
	if checksum != "" && x.getHeader("X-Amz-Checksum-Mode") == "ENABLED" {
		x.setChecksumHeaders(version, checksum)
	}
	x.setHeader("Content-Length", strconv.FormatInt(selected.length, 10))
	x.setObjectHeaders(version)
	if err := x.writeStatus(status); err != nil || !withBody {
		return err
	}
	return x.Backend.ReadContent(x.ctx, x.response, version, selected.offset, selected.length)
}

func (x *exchange) setObjectHeaders(version *objects.Version) {
	x.setHeader("Accept-Ranges", "bytes")
	x.setHeader("Content-Type", "binary/octet-stream")
	x.setEncryptionHeaders(version)
	for _, header := range version.Headers {
		x.setHeader(header.Key, header.Value)
	}
	if class := version.Summary.StorageClass; class != "" {
		x.setHeader("x-amz-storage-class", class)
	}
	if len(version.Tags) > 0 {
		x.setHeader("x-amz-tagging-count", strconv.Itoa(len(version.Tags)))
	}
	for _, parameter := range x.query {
		name, isOverride := strings.CutPrefix(parameter.Name, "response-")
		if isOverride && slices.Contains(contentHeaders, http.CanonicalHeaderKey(name)) {
			x.setHeader(http.CanonicalHeaderKey(name), x.query.Get(parameter.Name))
		}
	}
}
