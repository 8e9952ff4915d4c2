// Package keymap owns the reversible mapping between file names and the components of object keys.
//
// A component is the text between two slashes of a key. Its name is the component itself, with two
// exceptions:
//
//   - A component that is not a valid name ("", ".", "..", or one with a NUL byte), or that ends in a
//     reserved suffix, is percent-encoded and gets the suffix "%s3key".
//   - An object whose name is taken by a directory (key "out" beside key "out/x") has an alias: its
//     name with the suffix "%s3object". The body of a directory marker "f/" is always "f/%s3object".
//
// A component longer than MaxNameBytes keeps its name, because FUSE carries names as long as a key.
// Such a name can be used but not created.
package keymap

import (
	"strings"
	"unicode/utf8"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// MaxNameBytes is the length limit of a name that is created through a mount.
	MaxNameBytes = 255
	// MaxPortableNameBytes is the length of a name that MinIO and SeaweedFS accept for both a file and a directory.
	MaxPortableNameBytes = 246
	// MaxKeyBytes is the length limit of a key, including the prefix that the gateway serves.
	MaxKeyBytes = 1024
	// ReservedPrefix holds the objects of the gateway itself, and has no directory.
	ReservedPrefix = ".duplexfs/"

	escapeSuffix = "%s3key"
	aliasSuffix  = "%s3object"
)

var (
	encoder = strings.NewReplacer("%", "%25", "\x00", "%00", ".", "%2E")
	decoder = strings.NewReplacer("%25", "%", "%00", "\x00", "%2E", ".")
)

// EncodeName returns the name of component.
func EncodeName(component string) string {
	if component == "" || component == "." || component == ".." || strings.IndexByte(component, 0) >= 0 ||
		strings.HasSuffix(component, escapeSuffix) || IsAlias(component) {
		return encoder.Replace(component) + escapeSuffix
	}
	return component
}

// EncodeAlias returns the name of the object with the last component component, for use while a
// directory has EncodeName(component).
func EncodeAlias(component string) string {
	if component == "" {
		return aliasSuffix
	}
	return EncodeName(component) + aliasSuffix
}

// EncodeFileName returns the name of the object with the last component component, for use while no
// directory has that name.
func EncodeFileName(component string) string {
	if component == "" {
		return EncodeAlias(component)
	}
	return EncodeName(component)
}

// IsAlias reports whether name has the form that EncodeAlias returns.
func IsAlias(name string) bool { return strings.HasSuffix(name, aliasSuffix) }

// DecodeName returns the component of a name or an alias.
func DecodeName(name string) string {
	name = strings.TrimSuffix(name, aliasSuffix)
	if encoded, isEscaped := strings.CutSuffix(name, escapeSuffix); isEscaped {
		return decoder.Replace(encoded)
	}
	return name
}

// IsCanonical reports whether some key component has name as its name or alias. A lookup of any
// other name finds nothing and must not reach the bucket.
func IsCanonical(name string) bool {
	component := DecodeName(name)
	return len(component) <= MaxKeyBytes && utf8.ValidString(name) && !strings.Contains(name, "/") &&
		(name == EncodeName(component) || name == EncodeAlias(component))
}

// ValidateName checks a name that is about to be created. It returns status.NameTooLong or
// status.InvalidArgument. An alias is invalid, because it would give one key two entries.
func ValidateName(name string) error {
	switch {
	case len(name) > MaxNameBytes:
		return status.Errorf(status.NameTooLong, "name has %d bytes, the limit is %d", len(name), MaxNameBytes)
	case !utf8.ValidString(name):
		return status.Errorf(status.InvalidArgument, "name %q is not valid UTF-8, which object keys require", name)
	case !IsCanonical(name) || IsAlias(name):
		return status.Errorf(status.InvalidArgument, "name %q is reserved or maps to no object key", name)
	}
	return nil
}

// SplitKey splits key after its last slash. The component of a directory marker is "".
func SplitKey(key string) (prefix, component string) {
	index := strings.LastIndexByte(key, '/') + 1
	return key[:index], key[index:]
}

// EncodePrefix returns the names of the directories from the root to prefix ("" or "a/b/").
func EncodePrefix(prefix string) []string {
	names := strings.Split(prefix, "/")
	names = names[:len(names)-1]
	for index, component := range names {
		names[index] = EncodeName(component)
	}
	return names
}

// DecodePrefix is the inverse of EncodePrefix.
func DecodePrefix(names []string) string {
	var prefix strings.Builder
	for _, name := range names {
		prefix.WriteString(DecodeName(name))
		prefix.WriteByte('/')
	}
	return prefix.String()
}

// EncodePath returns the path of key relative to the root of a mount, if no directory has that path.
func EncodePath(key string) string {
	prefix, component := SplitKey(key)
	return strings.Join(append(EncodePrefix(prefix), EncodeFileName(component)), "/")
}
