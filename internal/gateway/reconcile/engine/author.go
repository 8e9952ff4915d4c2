package engine

import (
	"net/url"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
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

// Export is what the metadata of a version says about the gateway write that created it.
type Export struct {
	ID       string
	Replaced model.VersionID
	// UID and Host are empty if they are unknown.
	UID, Host string
}

// IsPermissionCopy reports whether the export has only added permissions to the bytes of an object write, as cluster
// version 3 did.
func (e Export) IsPermissionCopy() bool { return e.Host == namespace.PermissionHost && e.UID == "" }

// DescribeExport returns the zero Export unless object has the metadata of an export to its key.
func DescribeExport(object *bucket.Object) (export Export) {
	if export.ID, export.Replaced = parseExportMetadata(object); export.ID != "" {
		export.UID, export.Host, _ = strings.Cut(object.Metadata.User[authorMetadataName], "@")
		export.Host, _ = url.PathUnescape(export.Host)
	}
	return export
}
