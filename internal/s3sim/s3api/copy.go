package s3api

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/s3sim/backend"
	"duplexfs.dev/duplexfs/internal/s3sim/checksum"
	"duplexfs.dev/duplexfs/internal/s3sim/http1"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

// maxRehashSize is the largest multipart object whose copy gets an MD5 digest as its ETag. A larger
// copy keeps the source's ETag, and so takes no time for its bytes.
const maxRehashSize = 64 << 20

// findCopySource returns the version that x-amz-copy-source names, and whether that header names
// the current version of the destination.
func (x *exchange) findCopySource() (source *objects.Version, isDestination bool, err error) {
	header := x.getHeader("X-Amz-Copy-Source")
	escapedPath, rawQuery, _ := strings.Cut(header, "?")
	// Amazon S3 decodes a plus sign in this header as a space.
	path, pathError := url.QueryUnescape(escapedPath)
	query, queryError := http1.ParseQuery(rawQuery)
	bucketName, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if pathError != nil || queryError != nil || key == "" || validateKey(key) != nil {
		return nil, false,
			s3error.InvalidArgument.Errorf("x-amz-copy-source is %q, expected the URL-encoded BUCKET/KEY.", header)
	}
	selector, err := parseSelector(key, query)
	if err != nil {
		return nil, false, err
	}
	bucket, err := x.Catalog.GetBucket(x.ctx, bucketName)
	if err != nil {
		return nil, false, err
	}
	if source, err = x.Backend.GetVersion(x.ctx, &objects.GetRequest{
		Name: bucket.GetName(key), Selector: selector, WithBody: true,
	}); err != nil {
		return nil, false, err
	}
	if code := objects.CheckIsObject(source, selector); code == s3error.MethodNotAllowed {
		return nil, false, s3error.InvalidRequest.Errorf("The source of a copy cannot be a delete marker.")
	} else if code != "" {
		return nil, false, backend.DescribeFailure(code)
	}
	if holds, isModified := x.evaluateReadConditions("X-Amz-Copy-Source-", &source.Summary); !holds || !isModified {
		return nil, false, backend.DescribeFailure(s3error.PreconditionFailed)
	}
	if bucket.Versioning != objects.Unversioned {
		x.setHeader("x-amz-copy-source-version-id", objects.FormatID(key, source.Summary.GetSelector()))
	}
	return source, bucket.ID == x.bucket.ID && key == x.key && selector == objects.CurrentVersion, checkNotArchived(source)
}

func (x *exchange) parseDirective(header string) (replaces bool, err error) {
	directive := x.getHeader(header)
	if directive != "" && directive != "COPY" && directive != "REPLACE" {
		return false, s3error.InvalidArgument.Errorf("%s is %q, expected COPY or REPLACE.", header, directive)
	}
	return directive == "REPLACE", nil
}

// mergeAttributes returns the attributes of a copy of source.
func (x *exchange) mergeAttributes(source *objects.Version, isDestination bool) (*objects.Version, error) {
	version, err := x.parseAttributes()
	if err != nil {
		return nil, err
	}
	if replacesTags, err := x.parseDirective("X-Amz-Tagging-Directive"); err != nil {
		return nil, err
	} else if !replacesTags {
		version.Tags = source.Tags
	}
	if replacesMetadata, err := x.parseDirective("X-Amz-Metadata-Directive"); err != nil || replacesMetadata {
		return version, err
	}
	version.Headers = slices.DeleteFunc(version.Headers, func(header objects.Pair) bool {
		return !slices.Contains(placementHeaders, header.Key)
	})
	if isDestination && len(version.Headers) == 0 && x.getHeader("X-Amz-Storage-Class") == "" {
		return nil, s3error.InvalidRequest.Errorf(
			"A copy of an object to itself must change its metadata, storage class, redirect location or encryption.")
	}
	for _, header := range source.Headers {
		if !slices.Contains(placementHeaders, header.Key) {
			version.Headers = append(version.Headers, header)
		}
	}
	return version, nil
}

func checkCopySize(size int64) error {
	if size > maxUploadSize {
		return s3error.InvalidRequest.Errorf("The copy source has %d bytes, expected at most %d.", size, maxUploadSize)
	}
	return nil
}

// copySourceBytes reads a range of source. Each block counts as progress of the request, so the
// chunks are pinned afterwards. Without this read, the commit deadline precedes their collection.
func (x *exchange) copySourceBytes(writer io.Writer, source *objects.Version, selected byteRange) error {
	if err := x.Backend.ReadContent(x.ctx, io.MultiWriter(writer, progressWriter{&x.source}), source, selected.offset,
		selected.length); err != nil {
		return err
	}
	return x.Backend.PinExtents(x.ctx, source.Content.Extents)
}

type progressWriter struct{ body *timedBody }

func (w progressWriter) Write(block []byte) (int, error) {
	w.body.recordProgress()
	return len(block), nil
}

func (x *exchange) copyObject() error {
	source, isDestination, err := x.findCopySource()
	if err != nil {
		return err
	}
	if err := checkCopySize(source.Summary.Size); err != nil {
		return err
	}
	version, err := x.mergeAttributes(source, isDestination)
	if err != nil {
		return err
	}
	algorithm, err := x.parseAlgorithm("X-Amz-Checksum-Algorithm")
	if err != nil {
		return err
	}
	version.Summary.Size, version.Summary.ETag, version.Content = source.Summary.Size, source.Summary.ETag, source.Content
	if !source.Checksum.IsComposite {
		version.Checksum = source.Checksum
	}
	needsETag := strings.Contains(source.Summary.ETag, "-") && source.Summary.Size <= maxRehashSize
	if needsETag || algorithm != nil && algorithm.Name != version.Checksum.Algorithm {
		if algorithm == nil {
			algorithm = checksum.FindAlgorithm(source.Checksum.Algorithm)
		}
		computed := newDigests(algorithm)
		if err := x.copySourceBytes(computed, source, byteRange{0, source.Summary.Size}); err != nil {
			return err
		}
		computed.assignTo(version)
	}
	if strings.HasPrefix(x.getHeader(encryptionHeader), "aws:kms") {
		version.Summary.ETag = fmt.Sprintf("%x", md5.Sum([]byte(version.Summary.ETag)))
	}
	summary, err := x.commitVersion(objects.Put, objects.CreatedByCopy, version)
	if err != nil {
		return err
	}
	document := newXMLWriter("CopyObjectResult", xmlNamespace)
	return x.writeXML(http.StatusOK,
		document.addTime("LastModified", summary.Modified).addETag(summary.ETag).addChecksum(version).
			addChecksumType(version))
}

func (x *exchange) parseCopyRange(size int64) (byteRange, error) {
	header := x.getHeader("X-Amz-Copy-Source-Range")
	if header == "" {
		return byteRange{0, size}, checkCopySize(size)
	}
	var first, last int64
	if _, err := fmt.Sscanf(header, "bytes=%d-%d", &first, &last); err != nil ||
		header != fmt.Sprintf("bytes=%d-%d", first, last) || first < 0 || first > last {
		return byteRange{},
			s3error.InvalidArgument.Errorf("x-amz-copy-source-range is %q, expected bytes=FIRST-LAST.", header)
	}
	if last >= size {
		return byteRange{}, s3error.InvalidRange.Errorf("The range %q exceeds the source's %d bytes.", header, size)
	}
	return byteRange{first, last - first + 1}, checkCopySize(last - first + 1)
}

func (x *exchange) copyPart() error {
	part, algorithm, err := x.preparePart()
	if err != nil {
		return err
	}
	source, _, err := x.findCopySource()
	if err != nil {
		return err
	}
	selected, err := x.parseCopyRange(source.Summary.Size)
	if err != nil {
		return err
	}
	if err := x.copyPartContent(part, algorithm, source, selected); err != nil {
		return err
	}
	summary, err := x.mutateUpload(objects.PutPart, part)
	if err != nil {
		return err
	}
	document := newXMLWriter("CopyPartResult", xmlNamespace)
	return x.writeXML(http.StatusOK,
		document.addTime("LastModified", summary.Modified).addETag(summary.ETag).addChecksum(part))
}

// copyPartContent shares the chunks of source with part, or writes chunks if source has none.
func (x *exchange) copyPartContent(
	part *objects.Version, algorithm *checksum.Algorithm, source *objects.Version, selected byteRange,
) (err error) {
	part.Summary.Size = selected.length
	part.Content.Extents = backend.SliceExtents(source.Content.Extents, selected.offset, selected.length)
	computed := newDigests(algorithm)
	switch {
	case len(source.Content.Extents) == 0:
		var body bytes.Buffer
		if err := x.copySourceBytes(&body, source, selected); err != nil {
			return err
		}
		payload := &backend.Payload{Reader: &body, Size: selected.length, Hashes: computed.hashes, IsPart: true}
		part.Content, err = x.Backend.WriteContent(x.ctx, &objects.Name{Bucket: x.bucket.ID, Key: x.key}, payload)
		computed.assignTo(part)
	case algorithm != nil:
		err = x.copySourceBytes(computed, source, selected)
		computed.assignTo(part)
	default:
		// Clients treat the ETag of a copied part as opaque, so the bytes are not read.
		part.Summary.ETag = fmt.Sprintf("%x", md5.Sum(fmt.Append(nil, source.Summary.ETag, selected)))
	}
	return err
}
