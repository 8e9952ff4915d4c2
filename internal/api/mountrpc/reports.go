package mountrpc

import (
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

// What the users of a host can ask without a certificate of their own.
var (
	// GetSyncState makes no request to the bucket.
	GetSyncState = rpc.NewMethod[protocol.GetFileRequest, protocol.SyncState](1320, "mount.get_sync_state")
	// GetReport returns at most protocol.MaxReportBytes.
	GetReport = rpc.NewMethod[protocol.ReportRequest, protocol.Bytes](1321, "mount.get_report")
)
