package bucket

import (
	"cmp"
	"maps"
	"net/url"
	"slices"
	"strings"
)

// An object's own user metadata can leave no room for the gateway's items. They then travel as
// extension directives of Cache-Control, which S3 does not count as user metadata and caches ignore.
const (
	gatewayItemPrefix  = "duplexfs-"
	cacheControlHeader = "cache-control"
	directiveSeparator = ", "
)

// isUserMetadataTooLarge counts prefixLength bytes in addition to each name.
func (m *Metadata) isUserMetadataTooLarge(prefixLength int) bool {
	byteCount := 0
	for name, value := range m.User {
		byteCount += prefixLength + len(name) + len(value)
	}
	return byteCount > maxUserMetadataBytes
}

// encodeOverflow returns m if its user metadata fits, and otherwise a copy with the gateway's items in Cache-Control.
// The file attributes follow them if it still does not fit.
func (m *Metadata) encodeOverflow(prefixLength int) *Metadata {
	if !m.isUserMetadataTooLarge(prefixLength) {
		return m
	}
	encoded := *m
	encoded.User, encoded.Headers = maps.Clone(m.User), map[string]string{}
	maps.Copy(encoded.Headers, m.Headers)
	encoded.moveToDirectives("", func(name string) bool { return strings.HasPrefix(name, gatewayItemPrefix) })
	if encoded.isUserMetadataTooLarge(prefixLength) {
		encoded.moveToDirectives(gatewayItemPrefix, IsAttributeName)
	}
	return &encoded
}

// moveToDirectives turns the selected items of user metadata into directives, whose names gain namePrefix.
func (m *Metadata) moveToDirectives(namePrefix string, isSelected func(name string) bool) {
	for name, value := range m.User {
		if isSelected(name) {
			delete(m.User, name)
			directives := m.Headers[cacheControlHeader] + directiveSeparator + namePrefix + name + "=" + url.QueryEscape(value)
			m.Headers[cacheControlHeader] = strings.TrimPrefix(directives, directiveSeparator)
		}
	}
}

// decodeOverflow reverses encodeOverflow in place. A file attribute that an object client has added since takes
// precedence.
func (m *Metadata) decodeOverflow() {
	if !strings.Contains(m.Headers[cacheControlHeader], gatewayItemPrefix) {
		return
	}
	directives := slices.DeleteFunc(strings.Split(m.Headers[cacheControlHeader], directiveSeparator),
		func(directive string) bool {
			name, escaped, _ := strings.Cut(directive, "=")
			value, err := url.QueryUnescape(escaped)
			if err != nil || !strings.HasPrefix(name, gatewayItemPrefix) || !isValidHeader(field{name, value}) {
				return false
			}
			if attribute := strings.TrimPrefix(name, gatewayItemPrefix); IsAttributeName(attribute) {
				name, value = attribute, cmp.Or(m.User[attribute], value)
			}
			m.SetUser(name, value)
			return true
		})
	if m.Headers[cacheControlHeader] = strings.Join(directives, directiveSeparator); len(directives) == 0 {
		delete(m.Headers, cacheControlHeader)
	}
}
