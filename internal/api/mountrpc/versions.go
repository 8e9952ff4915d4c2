package mountrpc

import (
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

// The history of a key. A version that the user may not see is status.NotFound, like one that does not exist.
var (
	// ListVersions returns the retained copies, and then the versions from the newest to the oldest.
	ListVersions = rpc.NewMethod[protocol.ListVersionsRequest, protocol.ListVersionsReply](1020, "mount.list_versions")
	// FindVersion describes one name of a listing.
	FindVersion = rpc.NewMethod[protocol.VersionRequest, protocol.Version](1021, "mount.find_version")
	// ReadVersion fails with status.PermissionDenied if the version's mode denies its owner the read, and with
	// status.DataLoss if the version has another ETag.
	ReadVersion = rpc.NewMethod[protocol.ReadVersionRequest, protocol.Bytes](1022, "mount.read_version")
)
