package bucket

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"mime"
	"net/http"
	"path"
	"strconv"
	"strings"
	"syscall"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// DefaultContentType is the type of a file with an unknown extension.
const DefaultContentType = "application/octet-stream"

// DigestName is the item of user metadata in which rclone stores the MD5 of an object whose ETag is none, in Base64.
const DigestName = "md5chksum"

const (
	storageClassHeader = "x-amz-storage-class"

	// The lengths, with quotes, of an MD5 ETag and of the one that MinIO's HEAD gives an encrypted directory marker.
	plainETagLength, sealedETagLength = 34, 98

	userPrefix = "x-amz-meta-"
	// maxUserMetadataBytes is S3's limit on the total length of user metadata names and values.
	maxUserMetadataBytes = 2048

	// The user metadata in which AWS's file products store attributes.
	permissionsName = "file-permissions"
	ownerName       = "file-owner"
	groupName       = "file-group"
	modifyTimeName  = "file-mtime"
	accessTimeName  = "file-atime"
)

// preservedHeaders are those that a new version inherits.
var preservedHeaders = [...]string{
	cacheControlHeader, "content-disposition", "content-encoding", "content-language", "expires",
	"x-amz-website-redirect-location", storageClassHeader, encryptionHeader,
	kmsKeyHeader, "x-amz-server-side-encryption-bucket-key-enabled",
}

// Metadata is everything about a version that a write can set, other than its bytes.
type Metadata struct {
	ContentType string
	// User holds the x-amz-meta- headers, by lower-case name without that prefix.
	User map[string]string
	// Headers holds the other content headers, the storage class and the encryption settings, by lower-case name.
	Headers map[string]string
	// Tags is a URL-encoded query string. Head does not fill it; see Client.GetTags.
	Tags string
	// ReplacesTags makes a copy use Tags instead of those of its source.
	ReplacesTags bool
	// Lock protects the new version. Head does not fill it, so that no write inherits it by accident; see Object.Lock.
	Lock ObjectLock
	// IsModeAssumed means that the mode in User is Config.UnknownMarkerMode, which no write has stated.
	IsModeAssumed bool

	// hasOmittedTags means that the last request with this metadata had no room for Tags.
	hasOmittedTags bool
}

// Object describes one version.
type Object struct {
	model.ObjectRef
	LastModified time.Time
	// IsReplica means that LastModified is that of the source in another bucket. It is not set in a listing.
	IsReplica bool
	// Metadata and TagCount are not set in a listing.
	Metadata Metadata
	TagCount int
	// Lock is not set in a listing. See Client.ConfirmObjectLock.
	Lock ObjectLock
	// IsInArchiveTier means that Intelligent-Tiering has archived the object, which keeps its storage class.
	IsInArchiveTier bool
	// Refusal is the error of a HEAD that the store refused for this object alone. Metadata is then unknown.
	Refusal error

	// lacksLength means that the response to the HEAD had no Content-Length header.
	lacksLength bool
}

// GuessContentType returns the content type for the extension of key.
func GuessContentType(key string) string {
	if strings.HasSuffix(key, "/") {
		return "application/x-directory"
	}
	// The charset parameter is dropped because the extension says nothing about the encoding.
	contentType, _, _ := strings.Cut(mime.TypeByExtension(path.Ext(key)), ";")
	return cmp.Or(contentType, DefaultContentType)
}

// SetUser sets one item of user metadata.
func (m *Metadata) SetUser(name, value string) {
	if m.User == nil {
		m.User = map[string]string{}
	}
	m.User[name] = value
}

// RemoveColdStorageClass selects the default storage class in place of one that bills each version
// for a minimum duration.
func (m *Metadata) RemoveColdStorageClass() {
	switch m.Headers[storageClassHeader] {
	case "STANDARD_IA", "ONEZONE_IA", "GLACIER_IR":
		delete(m.Headers, storageClassHeader)
	}
}

// RemoveArchiveStorageClass selects the default storage class in place of one that needs a restore
// before each read. A new version does not share the restored copy of its source.
func (m *Metadata) RemoveArchiveStorageClass() {
	if m.IsArchived() {
		delete(m.Headers, storageClassHeader)
	}
}

// IsArchived reports whether the storage class needs a restore before a read or a copy.
func (m *Metadata) IsArchived() bool {
	class := m.Headers[storageClassHeader]
	return class == "GLACIER" || class == "DEEP_ARCHIVE"
}

// RemoveContentDescriptions removes the items in which rclone and s3cmd store the digest and the mtime of the bytes.
func (m *Metadata) RemoveContentDescriptions() {
	for _, name := range []string{DigestName, "mtime", "s3cmd-attrs"} {
		delete(m.User, name)
	}
}

// HasAttributes reports whether the version was written by a file gateway.
func (m *Metadata) HasAttributes() bool { return m.User[permissionsName] != "" && !m.IsModeAssumed }

// SetAttributes stores kind and attributes in the user metadata. See encodeOverflow if they do not fit there.
func (m *Metadata) SetAttributes(kind model.Kind, attributes model.Attributes) {
	fileType := uint32(syscall.S_IFREG)
	switch kind {
	case model.KindDirectory:
		fileType = syscall.S_IFDIR
	case model.KindSymlink:
		fileType = syscall.S_IFLNK
	}
	items := [...]field{
		{permissionsName, fmt.Sprintf("%07o", fileType|attributes.Mode&0o7777)},
		{ownerName, strconv.FormatUint(uint64(attributes.UID), 10)},
		{groupName, strconv.FormatUint(uint64(attributes.GID), 10)},
		{modifyTimeName, strconv.FormatInt(attributes.ModifyTime, 10) + "ns"},
		{accessTimeName, strconv.FormatInt(attributes.AccessTime, 10) + "ns"},
	}
	for _, item := range items {
		m.SetUser(item.name, item.value)
	}
	m.IsModeAssumed = false
}

// GetAttributes returns the kind and attributes that the metadata stores. For an absent or malformed
// item it uses the mode and owner of defaults, and the time of the version. A malformed mode is private instead.
func (o *Object) GetAttributes(defaults model.Attributes) (model.Kind, model.Attributes) {
	user := o.Metadata.User
	isMarker := o.Size == 0 && (o.Key == "" || strings.HasSuffix(o.Key, "/"))
	mode, isValid := parseMode(user[permissionsName])
	switch {
	case user[permissionsName] == "":
		mode = defaults.Mode
	case !isValid && isMarker:
		mode = 0o700
	case !isValid:
		mode = 0o600
	}
	modifyTime := parseTime(user[modifyTimeName], o.LastModified.UnixNano())
	attributes := model.Attributes{
		Mode:       mode & 0o7777,
		UID:        parseUint32(user[ownerName], 10, defaults.UID),
		GID:        parseUint32(user[groupName], 10, defaults.GID),
		ModifyTime: modifyTime,
		AccessTime: parseTime(user[accessTimeName], modifyTime),
	}
	switch {
	case isMarker:
		return model.KindDirectory, attributes
	case mode&syscall.S_IFMT == syscall.S_IFLNK && o.Size > 0 && o.Size < syscall.PathMax:
		return model.KindSymlink, attributes
	}
	return model.KindFile, attributes
}

// parseMode accepts an octal st_mode, with or without its file type and the prefix "0o". The check of the type refuses
// most decimal values.
func parseMode(text string) (mode uint32, isValid bool) {
	number, err := strconv.ParseUint(strings.TrimPrefix(text, "0o"), 8, 16)
	switch number & syscall.S_IFMT {
	case 0, syscall.S_IFREG, syscall.S_IFDIR, syscall.S_IFLNK, syscall.S_IFIFO, syscall.S_IFSOCK, syscall.S_IFCHR,
		syscall.S_IFBLK:
		return uint32(number), err == nil
	}
	return 0, false
}

// logMalformedMode names an object that GetAttributes makes private.
func (o *Object) logMalformedMode() {
	text := o.Metadata.User[permissionsName]
	if _, isValid := parseMode(text); text != "" && !isValid {
		slog.Warn("the metadata item "+permissionsName+" is no octal mode, so only the owner gets access",
			"key", o.Key, "value", text)
	}
}

func parseUint32(text string, base int, fallback uint32) uint32 {
	if text == "" {
		return fallback
	}
	number, err := strconv.ParseUint(text, base, 32)
	if err != nil || number == math.MaxUint32 { // Linux refuses every change of an inode with that user or group id.
		return fallback
	}
	return uint32(number)
}

// parseTime accepts nanoseconds with the suffix "ns", and the milliseconds of older File Gateways.
func parseTime(text string, fallback int64) int64 {
	if text == "" {
		return fallback
	}
	digits, isNanoseconds := strings.CutSuffix(text, "ns")
	if isNanoseconds {
		if nanoseconds, err := strconv.ParseInt(digits, 10, 64); err == nil {
			return nanoseconds
		}
	} else if milliseconds, err := strconv.ParseInt(digits, 10, 44); err == nil {
		return milliseconds * int64(time.Millisecond)
	}
	return fallback
}

// addMetadata leaves out tags that are too long for a header; see PutLongTags.
func (c *Client) addMetadata(r *request, metadata *Metadata) {
	if metadata == nil {
		return
	}
	prefixLength := 0
	if c.store.countsMetadataPrefix.Load() {
		prefixLength = len(userPrefix)
	}
	encoded := metadata.encodeOverflow(prefixLength)
	c.addObjectLock(r, metadata.Lock)
	if metadata.ContentType != "" {
		r.addHeader("content-type", metadata.ContentType)
	}
	for name, value := range encoded.Headers {
		r.addHeader(name, value)
	}
	for name, value := range encoded.User {
		r.addHeader(userPrefix+name, value)
	}
	if metadata.Tags != "" {
		metadata.hasOmittedTags = !r.addTags(metadata.Tags)
	}
}

func decodeObject(key string, header headerList) *Object {
	object := &Object{
		ObjectRef: model.ObjectRef{Key: key, Version: getVersionID(header), ETag: quoteETag(header.Get("Etag"))},
	}
	object.Size, _ = strconv.ParseUint(header.Get("Content-Length"), 10, 64)
	object.LastModified, _ = http.ParseTime(header.Get("Last-Modified"))
	object.IsReplica = header.Get("X-Amz-Replication-Status") == "REPLICA"
	// MinIO's listings and writes report only its end
	if strings.HasSuffix(key, "/") && len(object.ETag) == sealedETagLength {
		object.ETag = `"` + object.ETag[sealedETagLength-plainETagLength+1:]
	}
	object.Metadata.ContentType = header.Get("Content-Type")
	object.Lock = decodeObjectLock(header)
	object.IsInArchiveTier = header.Get("X-Amz-Archive-Status") != ""
	object.TagCount = int(parseUint32(header.Get("X-Amz-Tagging-Count"), 10, 0))
	object.Metadata.decodeHeaders(header)
	object.Metadata.decodeOverflow()
	object.logMalformedMode()
	return object
}

func (m *Metadata) decodeHeaders(header headerList) {
	for _, item := range header {
		if len(item.name) >= len(userPrefix) && isHeaderName(item.name[:len(userPrefix)], userPrefix) {
			m.User = joinValue(m.User, strings.ToLower(item.name[len(userPrefix):]), item.value)
			continue
		}
		for _, name := range &preservedHeaders {
			if isHeaderName(item.name, name) {
				m.Headers = joinValue(m.Headers, name, item.value)
			}
		}
	}
}

// joinValue adds value to the comma-separated list of name in values, which may be nil.
func joinValue(values map[string]string, name, value string) map[string]string {
	if values == nil {
		return map[string]string{name: value}
	}
	previous, exists := values[name]
	if exists {
		value = previous + "," + value
	}
	values[name] = value
	return values
}

// getVersionID returns "null" for an object from before versioning, as a listing does.
func getVersionID(header headerList) model.VersionID {
	return model.VersionID(cmp.Or(header.Get("X-Amz-Version-Id"), "null"))
}

// quoteETag gives ETags from headers and from XML documents one form, so that they compare equal.
func quoteETag(etag string) string {
	if etag == "" || strings.HasSuffix(etag, `"`) {
		return etag
	}
	return `"` + etag + `"`
}
