package mountrpc

import (
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// Shortcuts for a contended lock. Their failures cost only time.
var (
	// WatchSave goes to every replica of a shard, together with the Save that it watches.
	WatchSave = rpc.NewMethod[protocol.WatchRequest, protocol.StoredSave](772, "mount.watch_save")
	// OfferLock is called by a gateway on the connection of an AwaitLock.
	OfferLock = rpc.NewMethod[protocol.LockOffer, wire.Empty](773, "mount.offer_lock")
)
