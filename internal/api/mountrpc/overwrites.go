package mountrpc

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

// DescribeOverwrite is called by a gateway on the connection of a host that has opened the file for writing.
var DescribeOverwrite = rpc.NewMethod[model.FileRef, protocol.OverwriteReply](1646, "mount.describe_overwrite")
