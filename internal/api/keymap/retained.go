package keymap

import (
	"fmt"
	"path"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

// RetainedPrefix precedes the key of each retained copy, relative to the prefix that the cluster serves.
const RetainedPrefix = ".duplexfs/retained/"

// The items of user metadata that record the origin of a retained copy. The path is the source's key. It and the host
// are percent-encoded, as url.PathUnescape expects. The path is absent if the metadata has no room for it.
const (
	ConflictPathMetadataName  = "duplexfs-conflict-path"
	ConflictHostMetadataName  = "duplexfs-conflict-host"
	ConflictCauseMetadataName = "duplexfs-conflict-cause"
)

// PendingOwnerMetadataName is an item of user metadata of a version whose recorded owner may not read it: the chown
// was waiting for a save that replaces those bytes.
const PendingOwnerMetadataName = "duplexfs-pending-owner"

const (
	// ConflictInfix follows the stem in the name of a conflict copy or a retained copy.
	ConflictInfix = ".conflict-"
	// ConflictTimeLayout is the format of the time in such a name.
	ConflictTimeLayout = "20060102T150405Z"

	maxExtensionBytes = 16
	maxHostBytes      = 32
	hashDigitCount    = 16
	// maxLabelBytes bounds the text between the stem and the extension.
	maxLabelBytes = len(ConflictInfix) + len(ConflictTimeLayout) + 1 + maxHostBytes + 1 + hashDigitCount
)

var retainedLabelPattern = regexp.MustCompile(`^\d{8}T\d{6}Z-[A-Za-z0-9-]*-[0-9a-f]{16}$`)

// RetainedKeys describes the keys of the retained copies of one source key. Each is ListingPrefix, a time, a host, a
// unique number and Extension, as in ".duplexfs/retained/a/scan.conflict-20270107T184927Z-host12-0123456789abcdef.pdf".
type RetainedKeys struct {
	// ListingPrefix also matches the copies of keys that differ only in their extension. Contains tells them apart.
	ListingPrefix string
	Extension     string
}

// MakeRetainedKeys returns the keys for sourceKey. keyLimit is MaxKeyBytes minus the length of the served prefix. If
// the name or the key would be too long, the stem is cut and ends in a hash of sourceKey, and the deepest directories
// that do not fit are omitted.
func MakeRetainedKeys(sourceKey string, keyLimit int) RetainedKeys {
	directory, component := SplitKey(sourceKey)
	plainName := RemoveEscapes(component)
	stem, extension := SplitExtension(plainName)
	stemLimit := MaxPortableNameBytes - maxLabelBytes - len(extension)
	pathLimit := keyLimit - len(RetainedPrefix) - maxLabelBytes - len(extension)
	if plainName != component || len(stem) > stemLimit || len(directory)+len(stem) > pathLimit {
		hash := fmt.Sprintf("~%016x", xxhash.Sum64String(sourceKey))
		directory, _ = SplitKey(directory[:max(0, min(len(directory), pathLimit-len(hash)))])
		stemLimit = max(0, min(stemLimit, pathLimit-len(directory))-len(hash))
		stem = strings.ToValidUTF8(stem[:min(len(stem), stemLimit)], "") + hash
	}
	return RetainedKeys{ListingPrefix: RetainedPrefix + directory + stem + ConflictInfix, Extension: extension}
}

// FormatKey returns the key of one copy. uniqueID distinguishes the copies of one second and host.
func (k RetainedKeys) FormatKey(unixNanos int64, host string, uniqueID uint64) string {
	timestamp := time.Unix(0, unixNanos).UTC().Format(ConflictTimeLayout)
	return fmt.Sprintf("%s%s-%s-%016x%s", k.ListingPrefix, timestamp, FormatHostLabel(host), uniqueID, k.Extension)
}

// Contains reports whether FormatKey can return key.
func (k RetainedKeys) Contains(key string) bool {
	label, hasPrefix := strings.CutPrefix(key, k.ListingPrefix)
	label, hasExtension := strings.CutSuffix(label, k.Extension)
	return hasPrefix && hasExtension && retainedLabelPattern.MatchString(label)
}

// IsRetainedKey reports whether key is below RetainedPrefix.
func IsRetainedKey(key string) bool { return strings.HasPrefix(key, RetainedPrefix) }

// ParseRetainedID returns the uniqueID in key, if that is a result of FormatKey.
func ParseRetainedID(key string) (uniqueID uint64, isValid bool) {
	if !IsRetainedKey(key) {
		return 0, false
	}
	_, name := SplitKey(key)
	stem, _ := SplitExtension(name)
	uniqueID, err := strconv.ParseUint(stem[max(0, len(stem)-hashDigitCount):], 16, 64)
	return uniqueID, err == nil
}

// SplitExtension splits name before the extension that its conflict name keeps, which can be "".
func SplitExtension(name string) (stem, extension string) {
	extension = path.Ext(name)
	if len(extension) > maxExtensionBytes || extension == name {
		extension = ""
	}
	return strings.TrimSuffix(name, extension), extension
}

// RemoveEscapes drops the parts of component that would make a name derived from it need encoding.
func RemoveEscapes(component string) string {
	return strings.NewReplacer("\x00", "", "%s3", "").Replace(component)
}

// FormatHostLabel returns host as it appears in a conflict name.
func FormatHostLabel(host string) string {
	return strings.Map(func(r rune) rune {
		if r >= 'a' && r <= 'z' || r >= 'A' && r <= 'Z' || r >= '0' && r <= '9' {
			return r
		}
		return '-'
	}, host[:min(len(host), maxHostBytes)])
}

var retainedKeyPattern = regexp.MustCompile(
	`(?s)^(.*)\.conflict-(\d{8}T\d{6}Z)-([A-Za-z0-9-]*)-[0-9a-f]{16}(\.[^./]*)?$`)

// ParseRetainedKey returns what the key of a retained copy says about its origin. sourceKey is not that of the source
// if MakeRetainedKeys has shortened it.
func ParseRetainedKey(key string) (sourceKey, hostLabel string, copyTime time.Time, isValid bool) {
	match := retainedKeyPattern.FindStringSubmatch(strings.TrimPrefix(key, RetainedPrefix))
	if !IsRetainedKey(key) || match == nil {
		return "", "", time.Time{}, false
	}
	copyTime, err := time.Parse(ConflictTimeLayout, match[2])
	return match[1] + match[4], match[3], copyTime, err == nil
}
