package mountrpc

import (
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

// ListInventory also renews the locks that it lists.
var ListInventory = rpc.NewMethod[protocol.InventoryRequest, protocol.Inventory](1160, "mount.list_inventory")
