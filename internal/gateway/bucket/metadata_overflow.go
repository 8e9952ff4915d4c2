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

func (m *Metadata) isUserMetadataTooLarge() bool {
	byteCount := 0
	for name, value := range m.User {
		byteCount += len(name) + len(value)
	}
	return byteCount > maxUserMetadataBytes
}

// encodeOverflow returns m if its user metadata fits, and otherwise a copy with the gateway's items in Cache-Control.
func (m *Metadata) encodeOverflow() *Metadata {
	if !m.isUserMetadataTooLarge() {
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
