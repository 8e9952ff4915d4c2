package bucket

import (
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
// The copy lacks the file attributes if they still do not fit.
func (m *Metadata) encodeOverflow(prefixLength int) *Metadata {
	if !m.isUserMetadataTooLarge(prefixLength) {
		return m
	}
	encoded := *m
	encoded.User, encoded.Headers = maps.Clone(m.User), map[string]string{}
	maps.Copy(encoded.Headers, m.Headers)
	for name, value := range m.User {
		if strings.HasPrefix(name, gatewayItemPrefix) {
			delete(encoded.User, name)
			directives := encoded.Headers[cacheControlHeader] + directiveSeparator + name + "=" + url.QueryEscape(value)
			encoded.Headers[cacheControlHeader] = strings.TrimPrefix(directives, directiveSeparator)
		}
	}
	if encoded.isUserMetadataTooLarge(prefixLength) {
		maps.DeleteFunc(encoded.User, func(name, _ string) bool { return IsAttributeName(name) })
	}
	return &encoded
}

// decodeOverflow reverses encodeOverflow in place.
func (m *Metadata) decodeOverflow() {
	if !strings.Contains(m.Headers[cacheControlHeader], gatewayItemPrefix) {
		return
	}
	directives := slices.DeleteFunc(strings.Split(m.Headers[cacheControlHeader], directiveSeparator), func(directive string) bool {
		name, escaped, _ := strings.Cut(directive, "=")
		value, err := url.QueryUnescape(escaped)
		if err != nil || !strings.HasPrefix(name, gatewayItemPrefix) || !isValidHeader(field{name, value}) {
			return false
		}
		m.SetUser(name, value)
		return true
	})
	if m.Headers[cacheControlHeader] = strings.Join(directives, directiveSeparator); len(directives) == 0 {
		delete(m.Headers, cacheControlHeader)
	}
}
