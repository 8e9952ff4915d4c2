package s3api

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/checksum"
	"duplexfs.dev/duplexfs/internal/s3sim/http1"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

const (
	maxMetadataSize  = 2048
	maxHeaderSize    = 8 << 10
	metadataPrefix   = "X-Amz-Meta-"
	encryptionHeader = "X-Amz-Server-Side-Encryption"
	standardClass    = "STANDARD"
)

var (
	// contentHeaders are stored with an object, and copied along with its user metadata.
	contentHeaders = []string{
		"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires",
	}
	// placementHeaders are stored with an object, but a copy takes them only from its own request.
	placementHeaders = []string{
		encryptionHeader, encryptionHeader + "-Aws-Kms-Key-Id", encryptionHeader + "-Bucket-Key-Enabled",
		"X-Amz-Website-Redirect-Location",
	}
	// unsupportedPrefixes start the headers that ask for a protection that this store cannot give.
	unsupportedPrefixes = []string{
		encryptionHeader + "-Customer-", "X-Amz-Object-Lock-", "X-Amz-Bucket-Object-Lock-", "X-Amz-Grant-", "X-Amz-If-Match-",
		"X-Amz-Write-Offset-",
	}

	archiveClasses = []string{"GLACIER", "DEEP_ARCHIVE"}
	storageClasses = append([]string{
		"REDUCED_REDUNDANCY", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER_IR",
	}, archiveClasses...)
)

func (x *exchange) rejectUnsupportedHeaders() error {
	for _, header := range x.request.Header {
		name, value := header.Name, header.Value
		isPublic := name == "X-Amz-Acl" && value != "" && value != "private" && value != "bucket-owner-full-control"
		hasPrefix := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
		if isPublic || slices.ContainsFunc(unsupportedPrefixes, hasPrefix) && value != "false" {
			return s3error.NotImplemented.Errorf("The simulated store does not implement this value of the header %s.",
				strings.ToLower(name))
		}
	}
	return nil
}

// parseAttributes returns a version with the headers, tags and storage class of the request.
func (x *exchange) parseAttributes() (*objects.Version, error) {
	version := &objects.Version{}
	metadataSize, headerSize := 0, 0
	for _, header := range x.request.Header {
		headerSize += len(header.Name) + len(header.Value)
		switch name, value := header.Name, header.Value; {
		case strings.HasPrefix(name, metadataPrefix):
			version.Headers = append(version.Headers, objects.Pair{Key: strings.ToLower(name), Value: value})
			metadataSize += len(name) - len(metadataPrefix) + len(value)
		case name == "Content-Encoding":
			if encoding := removeChunkedEncoding(value); encoding != "" {
				version.Headers = append(version.Headers, objects.Pair{Key: name, Value: encoding})
			}
		case slices.Contains(contentHeaders, name) || slices.Contains(placementHeaders, name):
			version.Headers = append(version.Headers, objects.Pair{Key: name, Value: value})
		}
	}
	if headerSize > maxHeaderSize {
		return nil, s3error.RequestHeaderSectionTooLarge.Errorf("The headers have %d bytes, expected at most %d.",
			headerSize, maxHeaderSize)
	}
	if metadataSize > maxMetadataSize {
		return nil, s3error.MetadataTooLarge.Errorf("The user metadata has %d bytes, expected at most %d.", metadataSize,
			maxMetadataSize)
	}
	if class := x.getHeader("X-Amz-Storage-Class"); slices.Contains(storageClasses, class) {
		version.Summary.StorageClass = class
	} else if class != "" && class != standardClass {
		return nil, s3error.InvalidStorageClass.Errorf("The storage class %q is not valid.", class)
	}
	encryption, keyID := x.getHeader(encryptionHeader), x.getHeader(encryptionHeader+"-Aws-Kms-Key-Id")
	if !strings.HasPrefix(encryption, "aws:kms") && (keyID != "" || encryption != "" && encryption != "AES256") {
		return nil, s3error.InvalidArgument.Errorf("The encryption method %q is not valid with the KMS key id %q.",
			encryption, keyID)
	}
	var err error
	version.Tags, err = parseTagHeader(x.getHeader("X-Amz-Tagging"))
	return version, err
}

func removeChunkedEncoding(encodings string) string {
	kept := slices.DeleteFunc(strings.Split(encodings, ","), func(name string) bool {
		return strings.TrimSpace(name) == "aws-chunked"
	})
	return strings.TrimSpace(strings.Join(kept, ","))
}

func unquoteETag(etag string) string { return strings.Trim(etag, `" `) }

// parseIfMatch returns the Condition.IfMatch of etag. An empty quoted ETag matches no object.
func parseIfMatch(etag string) string { return cmp.Or(unquoteETag(etag), etag) }

func (x *exchange) parseCondition() (objects.Condition, error) {
	ifNoneMatch := x.getHeader("If-None-Match")
	if ifNoneMatch != "" && ifNoneMatch != "*" {
		return objects.Condition{},
			s3error.NotImplemented.Errorf("If-None-Match is %q, but a write supports only *.", ifNoneMatch)
	}
	return objects.Condition{IfMatch: parseIfMatch(x.getHeader("If-Match")), IfAbsent: ifNoneMatch == "*"}, nil
}

func (x *exchange) setVersionHeader(summary *objects.Summary) {
	if x.bucket.Versioning != objects.Unversioned {
		x.setHeader("x-amz-version-id", objects.FormatID(x.key, summary.GetSelector()))
	}
}

func (x *exchange) setETagHeader(etag string) { x.setHeader("ETag", `"`+etag+`"`) }

func (x *exchange) setEncryptionHeaders(version *objects.Version) {
	x.setHeader(encryptionHeader, "AES256")
	for _, header := range version.Headers {
		if strings.HasPrefix(header.Key, encryptionHeader) {
			x.setHeader(header.Key, header.Value)
		}
	}
}

// setCreationHeaders describes a version that the request wrote.
func (x *exchange) setCreationHeaders(summary *objects.Summary, version *objects.Version) {
	if !summary.IsNull {
		x.setVersionHeader(summary)
	}
	x.setEncryptionHeaders(version)
}

func formatHTTPTime(unixNanoseconds int64) string {
	return string(http1.AppendTime(make([]byte, 0, 32), time.Unix(0, unixNanoseconds)))
}

func formatChecksum(version *objects.Version) string {
	if version.Checksum.IsComposite {
		return encodeDigest(version.Checksum.Digest) + "-" + strconv.Itoa(len(version.Parts))
	}
	return encodeDigest(version.Checksum.Digest)
}

func getChecksumType(version *objects.Version) string {
	if version.Checksum.IsComposite {
		return "COMPOSITE"
	}
	return "FULL_OBJECT"
}

// setChecksumHeaders sends value under the algorithm of version, if it has one.
func (x *exchange) setChecksumHeaders(version *objects.Version, value string) {
	if version.Checksum.Algorithm != "" {
		x.setHeader(checksum.FindAlgorithm(version.Checksum.Algorithm).Header, value)
		x.setHeader("x-amz-checksum-type", getChecksumType(version))
	}
}

func (w *xmlWriter) addChecksum(version *objects.Version) *xmlWriter {
	return w.addOptionalText("Checksum"+version.Checksum.Algorithm, formatChecksum(version))
}

func (w *xmlWriter) addChecksumType(version *objects.Version) *xmlWriter {
	if version.Checksum.Algorithm == "" {
		return w
	}
	return w.addText("ChecksumType", getChecksumType(version))
}

func (w *xmlWriter) addStorageClass(summary *objects.Summary) *xmlWriter {
	return w.addText("StorageClass", cmp.Or(summary.StorageClass, standardClass))
}
