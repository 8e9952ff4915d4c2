package mountrpc

import (
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// ListInventory also renews the locks that it lists.
var ListInventory = rpc.NewMethod[protocol.InventoryRequest, protocol.Inventory](1160, "mount.list_inventory")

// StoreViews is only for NFS hosts.
var StoreViews = rpc.NewMethod[protocol.StoreViewsRequest, wire.Empty](1340, "mount.store_views")

// FlushCloses is called by one gateway on another. It succeeds if that serves the host, once the file's closes that the
// host has sent before the call have been published.
var FlushCloses = rpc.NewMethod[protocol.FlushClosesRequest, wire.Empty](1342, "mount.flush_closes")

// LookupInProcess is Lookup without a directory lease, for the core of an NFS host in the leader's own process.
var LookupInProcess = rpc.NewMethod[protocol.LookupRequest, protocol.LookupReply](1350, "mount.lookup_in_process")
