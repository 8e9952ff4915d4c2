package engine

import (
	"net/url"
	"strings"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// authorMetadataName is the item of user metadata that says who made the last change in an exported
// version. Its value is "UID@HOST", with the host URL-escaped.
const authorMetadataName = "duplexfs-author"

func formatAuthor(sync *namespace.EntrySync) string {
	if sync.Host == "" {
		return ""
	}
	return sync.User.String() + "@" + url.PathEscape(sync.Host)
}

// GetAuthor returns the user and the host for which a gateway exported object, as far as they are
// known. exportID is empty if object has no metadata of an export to its key.
func GetAuthor(object *bucket.Object) (uid, host, exportID string) {
	if exportID, _ = parseExportMetadata(object); exportID == "" {
		return "", "", ""
	}
	uid, host, _ = strings.Cut(object.Metadata.User[authorMetadataName], "@")
	host, _ = url.PathUnescape(host)
	return uid, host, exportID
}
